#include "net/frame.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/varint.h"
#include "net/network.h"
#include "net/record_layer.h"

namespace prefixsort {
namespace {

// One direction of a connection. Without TLS its secret is empty.
struct Format {
  Role writer = Role::kDialer;
  std::string secret;

  Role reader() const { return writer == Role::kDialer ? Role::kListener : Role::kDialer; }
  std::string encode(const std::vector<Frame>& frames) const {
    RecordLayer records(secret, secret);
    std::string stream;
    for (const Frame& frame : frames) records.seal(header_of(frame, writer), frame.body, stream);
    return stream;
  }
};

class FrameFuzz : public testing::Test {
 protected:
  uint64_t any_width() { return random() >> (random() % 64); }

  std::string noise(size_t size) {
    std::string bytes(size, '\0');
    std::ranges::generate(bytes, [&] { return static_cast<char>(random()); });
    return bytes;
  }

  Format any_format() { return {static_cast<Role>(random() % 2), noise(random() % 2 * 32)}; }

  Frame any_frame(size_t most_bytes = 200) {
    const Charge charge{any_width(), static_cast<Counter>(random() % kCounters)};
    return {any_width(), charge, static_cast<uint8_t>(random()), noise(random() % most_bytes)};
  }

  // Feeds the stream in random pieces, and encodes again the frames that come out.
  std::string reparse(std::string_view stream, const Format& format) {
    RecordLayer records(format.secret, format.secret);
    FrameParser parser(format.reader());
    std::vector<Frame> frames;
    while (!stream.empty()) {
      std::string_view piece = stream.substr(0, 1 + (random() % 40));
      stream.remove_prefix(piece.size());
      while (!piece.empty()) {
        if (std::optional<Frame> frame = parser.feed(records.open(piece)))
          frames.push_back(std::move(*frame));
      }
    }
    return format.encode(frames);
  }

  std::mt19937_64 random{1};
};

TEST_F(FrameFuzz, FramesSurviveAnyCutting) {
  for (int round = 0; round < 2000; ++round) {
    const Format format = any_format();
    const std::string stream =
        format.encode({any_frame(), any_frame(round % 50 == 0 ? 50'000 : 200), any_frame()});
    ASSERT_EQ(reparse(stream, format), stream);
  }
}

TEST_F(FrameFuzz, EveryFlippedBitIsFound) {
  for (int round = 0; round < 20; ++round) {
    const Format format = any_format();
    const Frame first = any_frame();
    // Enough follows for any damaged size to be reached.
    const std::string sound = format.encode({first, {.body = noise(kRecordBytes)}});
    for (size_t bit = 0; bit < format.encode({first}).size() * 8; ++bit) {
      std::string stream = sound;
      stream[bit / 8] = static_cast<char>(stream[bit / 8] ^ (1 << (bit % 8)));
      ASSERT_THROW(reparse(stream, format), Error) << "round " << round << ", bit " << bit;
    }
  }
}

TEST_F(FrameFuzz, NoiseIsRefusedWithoutHarm) {
  for (int round = 0; round < 20'000; ++round) {
    const Format format = any_format();
    try {
      if (round % 2 == 0) ASSERT_EQ(reparse(noise(random() % 300), format), "");
      FrameParser parser(format.reader());
      parser.feed(noise(random() % 300));
      if (parser.frame() != nullptr) EXPECT_LE(parser.frame()->body.capacity(), kMaxMessageBytes);
    } catch (const Error& error) {
      ASSERT_EQ(error.fault(), Fault::kCorrupt);
    }
  }
}

TEST(Frame, OversizedFramesEndlessHeadersAndSharedRecordsAreRefused) {
  std::string header;
  append_varint(header, kMaxMessageBytes + 1);
  EXPECT_THROW(FrameParser(Role::kListener).feed(header + std::string(3, '\0')), Error);
  EXPECT_THROW(FrameParser(Role::kListener).feed(std::string(100, '\x80')), Error);
  EXPECT_THROW(FrameParser(Role::kListener).feed(header_of({}, Role::kDialer) + "more"), Error);
}

TEST(Frame, ASmallCallIsCheap) {
  const Frame frame{.call = 10'000, .charge = {1'000'000, Counter::kSort}, .body = std::string(100, 'x')};
  const size_t bytes =
      Format{Role::kDialer}.encode({frame}).size() + Format{Role::kListener}.encode({frame}).size();
  EXPECT_EQ(bytes - 200, 11 + (2 * kRecordOverheadBytes));
}

}  // namespace
}  // namespace prefixsort
