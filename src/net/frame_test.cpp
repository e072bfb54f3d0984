#include "net/frame.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/varint.h"
#include "net/network.h"

namespace prefixsort {
namespace {

std::string encode(const Frame& frame, FrameFormat format) {
  const Envelope envelope = make_envelope(frame, format);
  return envelope.header + frame.body + envelope.trailer;
}

class FrameFuzz : public testing::Test {
 protected:
  uint64_t any_width() { return random() >> (random() % 64); }

  std::string noise(size_t size) {
    std::string bytes(size, '\0');
    std::ranges::generate(bytes, [&] { return static_cast<char>(random()); });
    return bytes;
  }

  FrameFormat any_format() { return {static_cast<FrameKind>(random() % 2), random() % 2 == 0}; }

  std::string any_frame(FrameFormat format) {
    const Charge charge{any_width(), static_cast<Counter>(random() % kCounters)};
    return encode({any_width(), charge, static_cast<uint8_t>(random()), noise(random() % 200)}, format);
  }

  // Feeds the stream in random pieces, and encodes again the frames that come out.
  std::string reparse(std::string_view stream, FrameFormat format) {
    FrameParser parser(format);
    std::string frames;
    while (!stream.empty()) {
      std::string_view piece = stream.substr(0, 1 + (random() % 40));
      stream.remove_prefix(piece.size());
      while (!piece.empty()) {
        if (const std::optional<Frame> frame = parser.feed(piece)) frames += encode(*frame, format);
        if (parser.frame() != nullptr) EXPECT_LE(parser.frame()->body.capacity(), kMaxMessageBytes);
      }
    }
    return frames;
  }

  std::mt19937_64 random{1};
};

TEST_F(FrameFuzz, FramesSurviveAnyCutting) {
  for (int round = 0; round < 2000; ++round) {
    const FrameFormat format = any_format();
    const std::string stream = any_frame(format) + any_frame(format) + any_frame(format);
    ASSERT_EQ(reparse(stream, format), stream);
  }
}

TEST_F(FrameFuzz, EveryFlippedBitIsFound) {
  for (int round = 0; round < 20; ++round) {
    const FrameFormat format{any_format().kind, true};
    const std::string first = any_frame(format);
    const std::string second = any_frame(format);
    for (size_t bit = 0; bit < first.size() * 8; ++bit) {
      std::string stream = first + second;
      stream[bit / 8] = static_cast<char>(stream[bit / 8] ^ (1 << (bit % 8)));
      ASSERT_THROW(reparse(stream, format), Error) << "round " << round << ", bit " << bit;
    }
  }
}

TEST_F(FrameFuzz, NoiseIsRefusedWithoutHarm) {
  for (int round = 0; round < 20'000; ++round) {
    const FrameFormat format = any_format();
    try {
      const std::string frames = reparse(noise(random() % 300), format);
      if (format.checksums) ASSERT_EQ(frames, "");
    } catch (const Error& error) {
      ASSERT_EQ(error.fault(), Fault::kCorrupt);
    }
  }
}

TEST_F(FrameFuzz, OversizedFramesAndEndlessHeadersAreRefused) {
  std::string header;
  append_varint(header, kMaxMessageBytes + 1);
  EXPECT_THROW(reparse(header + std::string(3, '\0'), {FrameKind::kRequest, false}), Error);
  EXPECT_THROW(reparse(std::string(100, '\x80'), {}), Error);
}

TEST(Frame, ASmallCallIsCheap) {
  const Frame frame{.call = 10'000, .charge = {1'000'000, Counter::kSort}, .body = std::string(100, 'x')};
  const size_t bytes =
      encode(frame, {FrameKind::kRequest}).size() + encode(frame, {FrameKind::kReply}).size();
  EXPECT_EQ(bytes - 200, 23);
}

}  // namespace
}  // namespace prefixsort
