// Measures packed tails, and a text model of the heads, in bytes and in CPU time.
//
//   tail_code FILE [MODEL_BYTES [SAMPLE_FILE]]
//
// Deals the file's lines to 16 origins at random. Models learn from the first origin, or from SAMPLE_FILE.
// They are measured on blocks of the other origins, and on blocks of all lines in order. Every key is
// unpacked and compared.

#include "tails/tail_code.h"

#include "cpu_seconds.h"
#include "dealt_keys.h"
#include "format/codec.h"
#include "format/text_model.h"
#include "tails/tail_column.h"

namespace prefixsort {
namespace {

constexpr size_t kOrigins = 16;
constexpr size_t kBlockBytes = 64 << 10;
constexpr size_t kSampleBytes = 4 << 20;
constexpr size_t kMeasuredBytes = 16 << 20;
constexpr int kRounds = 5;

using Keys = std::vector<std::string_view>;

// Adds evenly spaced blocks, of about `most_bytes` in all.
void add_blocks(const SortedKeys& keys, size_t most_bytes, std::vector<Keys>& blocks) {
  std::vector<Keys> all;
  size_t bytes = 0;
  for (const Entry& entry : keys) {
    if (bytes >= all.size() * kBlockBytes) all.emplace_back();
    all.back().push_back(entry.key);
    bytes += entry.key.size() + 1;
  }
  const size_t count = std::min(all.size(), most_bytes / kBlockBytes);
  for (size_t i = 0; i < count; ++i) blocks.push_back(all[i * all.size() / count]);
}

Padded head_of(std::string_view key) {
  return Padded(key.substr(0, TailCode::split(Padded(key)).value_or(key.size())));
}

// What a text model is given: heads, without what they share with the one before.
std::string front_coded(const Keys& keys) {
  std::string text;
  std::string_view last;
  for (std::string_view key : keys) {
    key = head_of(key);
    text += key.substr(common_prefix(key, last));
    text += '\n';
    last = key;
  }
  return text;
}

struct HeadModel {
  HeadModel(const std::vector<Keys>& sample, size_t model_bytes) {
    std::string text;
    for (const Keys& keys : sample) text += front_coded(keys);
    stored = TextModel::train(text, model_bytes);
    if (!stored.empty()) model = std::make_unique<TextModel>(stored);
  }

  double packed_bytes(const std::vector<Keys>& blocks) const {
    std::string packed;
    for (const Keys& keys : blocks) pack(front_coded(keys), Codec::kSmall, packed, model.get());
    return static_cast<double>(packed.size());
  }

  std::string stored;
  std::unique_ptr<TextModel> model;
};

enum Pass : uint8_t { kPack, kWrite, kOpen, kGet, kUnpack, kPasses };
using Seconds = std::array<double, kPasses>;

// Takes blocks through all passes, each while it is in the cache, as a node does.
class Passes {
 public:
  explicit Passes(const TailCode& code) : code_(code), writer_(code), reader_(code) {}

  // Returns the size of the column.
  size_t run(const Keys& block, Seconds& seconds) {
    std::string text;
    for (const std::string_view key : block)
      if (TailCode::split(Padded(key))) text.append(key).push_back('\n');
    text.reserve(text.size() + kPaddingBytes);
    const Keys keys = lines_of(text);
    std::vector<Padded> heads(keys.size());
    std::vector<size_t> ends(keys.size() + 1);
    const auto timed = [&](Pass pass, auto for_key, auto at_end) {
      const double start = cpu_seconds();
      for (size_t i = 0; i < keys.size(); ++i) for_key(i);
      at_end();
      const double end = cpu_seconds();
      seconds[pass] += (end - start) - (cpu_seconds() - end);  // less the clock's own time
    };
    const auto pack_key = [&](size_t i) {
      heads[i] = head_of(keys[i]);
      code_.pack(Padded(keys[i]), heads[i].size(), packed_);
      ends[i + 1] = packed_.size();
    };
    const auto add_tail = [&](size_t i) {
      writer_.add(Padded(packed_.view().substr(ends[i], ends[i + 1] - ends[i])));
    };
    const auto unpack_key = [&](size_t i) {
      reader_.unpack(i, heads[i], unpacked_);
      unpacked_.add_byte('\n');
    };
    for (ByteBuffer* buffer : {&packed_, &got_, &unpacked_}) buffer->clear();
    column_.clear();
    timed(kPack, pack_key, [] {});
    timed(kWrite, add_tail, [&] { writer_.finish(column_); });
    column_.reserve(column_.size() + kPaddingBytes);
    timed(kOpen, [](size_t) {}, [&] { reader_.open(Padded(column_), keys.size()); });
    timed(kGet, [&](size_t i) { reader_.get(i, got_); }, [] {});
    timed(kUnpack, unpack_key, [] {});
    if (got_.view() != packed_.view() || unpacked_.view() != text)
      fail(Fault::kCorrupt, "a block came back changed");
    return column_.size();
  }

 private:
  const TailCode& code_;
  TailColumnWriter writer_;
  TailColumnReader reader_;
  ByteBuffer packed_, got_, unpacked_;
  std::string column_;
};

void measure(const char* name, const std::vector<Keys>& blocks, const TailCode& code,
             const HeadModel& heads) {
  double bytes = 0;
  double lines = 0;
  for (const Keys& keys : blocks) {
    lines += static_cast<double>(keys.size());
    for (const std::string_view key : keys) bytes += static_cast<double>(key.size() + 1);
  }
  Passes passes(code);
  Seconds best;
  best.fill(1e9);
  double tails = 0;
  for (int round = 0; round < kRounds; ++round) {
    Seconds seconds{};
    tails = 0;
    for (const Keys& keys : blocks) tails += static_cast<double>(passes.run(keys, seconds));
    for (size_t pass = 0; pass < kPasses; ++pass)
      best[pass] = std::min(best[pass], seconds[pass] * 1e9 / lines);
  }
  const double head_bytes = heads.packed_bytes(blocks);
  fmt::print("{}: {:.4f} N ({:.1f} + {:.1f} of {:.0f} B); {:.2f} + {:.2f} s/GB; ", name,
             (head_bytes + tails) / bytes, head_bytes / lines, tails / lines, bytes / lines,
             best[kPack] * lines / bytes, best[kUnpack] * lines / bytes);
  fmt::print("ns a line: pack {:.0f}, write {:.0f}, open {:.0f}, get {:.0f}, unpack {:.0f}\n", best[kPack],
             best[kWrite], best[kOpen], best[kGet], best[kUnpack]);
}

void compare(const Path& path, size_t model_bytes, const char* sample_path) {
  const DealtKeys keys(path, kOrigins);
  const auto other = sample_path != nullptr ? std::make_unique<DealtKeys>(sample_path, 1) : nullptr;
  std::vector<Keys> sample;
  add_blocks(other ? other->all : keys.origins[0], kSampleBytes, sample);
  Keys sample_keys;
  for (const Keys& block : sample) sample_keys.insert(sample_keys.end(), block.begin(), block.end());
  const double start = cpu_seconds();
  const std::string stored = TailCode::train(sample_keys, model_bytes);
  const double trained = cpu_seconds();
  if (stored.empty()) fail(Fault::kBadInput, "these keys are better packed whole");
  const TailCode code(stored);
  const double loaded = cpu_seconds();
  const HeadModel heads(sample, model_bytes);
  fmt::print(
      "models: heads {} B, tails {} B ({} lines, train {:.0f} ms, load {:.1f} ms, {} KB of "
      "memory)\n",
      heads.stored.size(), stored.size(), sample_keys.size(), (trained - start) * 1e3,
      (loaded - trained) * 1e3, code.memory_bytes() >> 10);

  std::vector<Keys> blocks;
  for (size_t i = 1; i < kOrigins; ++i) add_blocks(keys.origins[i], kMeasuredBytes / kOrigins, blocks);
  measure("dealt ", blocks, code, heads);
  blocks.clear();
  add_blocks(keys.all, kMeasuredBytes, blocks);
  measure("sorted", blocks, code, heads);
}

}  // namespace
}  // namespace prefixsort

int main(int count, char** arguments) try {
  if (count < 2) {
    fmt::print(stderr, "usage: tail_code FILE [MODEL_BYTES [SAMPLE_FILE]]\n");
    return 2;
  }
  prefixsort::compare(arguments[1], count > 2 ? std::stoul(arguments[2]) : 256 << 10,
                      count > 3 ? arguments[3] : nullptr);
} catch (const std::exception& error) {
  fmt::print(stderr, "tail_code: {}\n", error.what());
  return 1;
}
