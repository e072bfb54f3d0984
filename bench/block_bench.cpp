// Measures blocks of keys, at several sizes.
//
//   block_bench SORTED_FILE [MODEL_BYTES [KB...]]
//
// The model learns from stretches all through the file. Bytes and times a byte are of the whole input, and
// each time is the best of several. A seek verifies a block, loads it and finds a key; before a cold one,
// other data fills the core's own caches. A merge reads 16 origins' large blocks and writes blocks of the
// size.

#include <random>
#include <ranges>

#include "base/file.h"
#include "cpu_seconds.h"
#include "format/block_builder.h"
#include "format/block_iterator.h"
#include "strings/lcp.h"

namespace prefixsort {
namespace {

using Model = std::shared_ptr<const KeyModel>;

void append(std::vector<Entry>& entries, std::string_view key, uint64_t count) {
  if (!entries.empty() && entries.back().key == key) {
    entries.back().count += count;
  } else {
    entries.emplace_back(key, entries.empty() ? 0 : common_prefix(entries.back().key, key), count);
  }
}

Model train(const std::vector<Entry>& entries, size_t model_bytes) {
  constexpr size_t kStretchEntries = 256;
  size_t suffix_bytes = 0;
  for (const Entry& entry : entries) suffix_bytes += entry.key.size() - entry.lcp;
  const size_t stride = 1 + (suffix_bytes / (1 + (64 * model_bytes)));
  KeySample sample;
  for (size_t at = 0; at < entries.size(); ++at)
    if (at / kStretchEntries % stride == 0) sample.add(entries[at]);
  const double start = cpu_seconds();
  auto model = std::make_shared<const KeyModel>(KeyModel::train(sample, model_bytes));
  fmt::print("model: {} bytes, {} in memory, {:.2f} s\n", model->stored().size(), model->memory_bytes(),
             cpu_seconds() - start);
  return model;
}

struct Blocks {
  struct Start {
    size_t byte;
    size_t entry;
  };
  std::string stored;
  std::vector<Start> starts;
};

void build(const Model& model, BlockScale scale, const std::vector<Entry>& entries, Blocks& blocks) {
  blocks.stored.clear();
  blocks.starts.clear();
  BlockBuilder builder(model, scale);
  for (const Entry& entry : entries) {
    if (builder.ends_before(entry)) builder.finish(blocks.stored);
    if (builder.empty()) blocks.starts.emplace_back(blocks.stored.size(), &entry - entries.data());
    fetch_ahead(entry.key.end(), entry.key.size());
    builder.add(entry);
  }
  if (!builder.empty()) builder.finish(blocks.stored);
}

void scan(const Model& model, std::string_view stored, auto visit) {
  for (BlockIterator keys(model); !stored.empty(); stored.remove_prefix(verify_block(stored))) {
    keys.load(stored, keys.entry().key);
    do visit(keys.entry());
    while (keys.next());
  }
}

double best_seconds(auto work) {
  double best = 1e9;
  for (const double end = cpu_seconds() + 1; cpu_seconds() < end;) {
    const double start = cpu_seconds();
    work();
    best = std::min(best, cpu_seconds() - start);
  }
  return best;
}

// The median, for keys drawn evenly.
double seek_seconds(const Model& model, const std::vector<Entry>& entries, const Blocks& blocks,
                    bool is_cold) {
  std::vector<char> other_data(is_cold ? 4 << 20 : 0);
  std::mt19937_64 random(1);
  BlockIterator keys(model);
  std::vector<double> times(2000);
  for (double& time : times) {
    const size_t number = random() % entries.size();
    const std::string key(entries[number].key);
    const auto [byte, first] = std::ranges::upper_bound(blocks.starts, number, {}, &Blocks::Start::entry)[-1];
    const std::string base(entries[first].key);
    const std::string_view stored = std::string_view(blocks.stored).substr(byte);
    for (size_t at = 0; at < other_data.size(); at += 64) ++other_data[at];
    const auto start = std::chrono::steady_clock::now();
    keys.load(stored.substr(0, verify_block(stored)), base);
    invariant(keys.seek(key) && keys.entry().key == key, "a seek finds its key");
    time = std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
  }
  std::ranges::sort(times);
  return times[times.size() / 2];
}

void measure(const Model& model, BlockScale scale, const std::vector<Entry>& entries, double input_bytes) {
  Blocks blocks;
  const double packing = best_seconds([&] { build(model, scale, entries, blocks); });
  const double scanning = best_seconds([&] { scan(model, blocks.stored, [](const Entry&) {}); });
  scan(model, blocks.stored, [expected = entries.begin()](const Entry& entry) mutable {
    invariant(entry.key == expected->key && entry.lcp == expected->lcp && entry.count == expected->count,
              "blocks give their entries back");
    ++expected;
  });
  fmt::print("{:3} {:7} {:9.4f} {:10.2f} {:10.2f} {:8.1f} {:8.1f}\n", static_cast<int>(scale),
             blocks.stored.size() / blocks.starts.size(), blocks.stored.size() / input_bytes,
             1e9 * packing / input_bytes, 1e9 * scanning / input_bytes,
             1e6 * seek_seconds(model, entries, blocks, false),
             1e6 * seek_seconds(model, entries, blocks, true));
}

void run(const std::vector<std::string>& arguments) {
  const std::string text = read_file(arguments.at(1));
  std::vector<Entry> entries;
  for (size_t start = 0, end = 0; (end = text.find('\n', start)) != std::string::npos; start = end + 1)
    append(entries, std::string_view(text).substr(start, end - start), 1);
  const Model model = train(entries, arguments.size() > 2 ? std::stoul(arguments[2]) : 64 << 10);
  std::vector<int> scales;
  for (const std::string& scale : arguments | std::views::drop(3)) scales.push_back(std::stoi(scale));
  if (scales.empty()) scales = {1, 2, 4, 8, 16, 64};
  fmt::print(" KB  stored bytes / N  pack ns/B  scan ns/B  seek us  cold us\n");
  for (const int scale : scales) measure(model, static_cast<BlockScale>(scale), entries, text.size());
}

}  // namespace
}  // namespace prefixsort

int main(int count, char** arguments) { prefixsort::run({arguments, arguments + count}); }
