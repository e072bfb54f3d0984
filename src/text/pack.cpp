// Packed text is a series of segments:
//
//   varint bytes of text, varint bytes of stream, rANS stream      any but the last
//   0, rANS stream                                                 the last

#include <memory>

#include "text/model.h"

namespace prefixsort::text {
namespace {

constexpr size_t kMostSteps = 32 << 10;
constexpr size_t kMostFieldSteps = 3 * (1 + kMostWordBytes);

class StepSink {
 public:
  StepSink(const Model& model, std::span<Step> steps)
      : model_(model), at_(steps.data()), limit_(at_ + steps.size() - kMostFieldSteps) {}

  void put(Stream stream, Features features, uint32_t symbol, uint32_t extra, uint8_t extra_bits) {
    at_ = model_.trees[stream].put(at_, features, symbol, extra, extra_bits);
  }
  void put_bits(uint32_t value, uint8_t bits) { *at_++ = {value, 0, 1, 0, bits}; }
  bool full() const { return at_ >= limit_; }
  Step* end() const { return at_; }

 private:
  const Model& model_;
  Step* at_;
  Step* limit_;
};

struct Workspace {
  Segment segment;
  CopyFinder finder;
  // Left uninitialised, so that a thread that packs only small blocks touches little of them.
  std::unique_ptr<Step[]> steps = std::make_unique_for_overwrite<Step[]>(kMostSteps);
  std::unique_ptr<char[]> stream = std::make_unique_for_overwrite<char[]>(kMostSteps * 4 + 12);
};

// Takes a segment off the front of `raw`, and returns its stream.
[[gnu::flatten]] std::string_view pack_segment(const Model& model, std::string_view& raw) {
  thread_local Workspace space;
  space.segment.cut(raw, model.lexicon.separators);
  space.segment.look_up(model.lexicon);
  const std::vector<Copy>& copies = space.finder.find(space.segment, model.lexicon.separators);
  StepSink sink(model, {space.steps.get(), kMostSteps});
  raw.remove_prefix(SymbolWriter(model.lexicon, sink).write(space.segment, copies));
  char* end = space.stream.get() + kMostSteps * 4 + 12;
  return {write_steps({space.steps.get(), sink.end()}, end), end};
}

}  // namespace

size_t pack_text(const Model& model, std::string_view raw, std::span<char> out) {
  size_t packed_bytes = 0;
  while (!raw.empty()) {
    const size_t bytes_before = raw.size();
    const std::string_view stream = pack_segment(model, raw);
    std::string header;
    append_varint(header, raw.empty() ? 0 : bytes_before - raw.size());
    if (!raw.empty()) append_varint(header, stream.size());
    if (header.size() + stream.size() > out.size() - packed_bytes) return 0;
    std::ranges::copy(stream, std::ranges::copy(header, &out[packed_bytes]).out);
    packed_bytes += header.size() + stream.size();
  }
  return packed_bytes;
}

}  // namespace prefixsort::text
