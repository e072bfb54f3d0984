// What a rewritten night costs one origin in three ways. See journal/unsorted-nights.md.
//
//   sorted  the product: sorted runs, whose slices are hashed when their holders call
//   binned  no sort: each key is appended to its range's blocks, which are hashed likewise
//   kept    keys whose hashes the origin kept from last night are dropped at once; the rest go the first way
//
// usage: unsorted_nights LAST_NIGHT_FILE TONIGHT_FILE RANGES SCRATCH_FOLDER
//
// In place of a holder, the same 2.3% of the fingerprints are asked for in each way. Keys must be under 64
// KiB.

#include <cstdio>
#include <ctime>
#include <deque>

#include "exchange/fingerprinted_slice.h"
#include "exchange/rice.h"
#include "format/fixed_record.h"
#include "sorter/line_scan.h"
#include "sorter/pages.h"
#include "sorter/runs.h"

namespace prefixsort {
namespace {

constexpr uint64_t kModulus = 1 << 26;
constexpr uint64_t kMemoryBytes = 490 << 20;
const std::string kSecret(KeyedHash::kSecretBytes, 's');

double process_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

bool is_asked(uint64_t fingerprint) { return fingerprint % 44 == 0; }

// Gives `take` the file's keys, a few hundred at a time. Every way must add up its input.
template <typename Take>
Totals read_keys(const Path& path, Take take) {
  constexpr size_t kStepBytes = 60 << 10;
  LineReader input(open_files({path}));
  std::string text(kMaxKeyBytes + (256 << 10), '\0');
  std::vector<uint16_t> ends(kStepBytes + kScanStepBytes);
  std::vector<KeyRef> refs;
  std::vector<std::string_view> keys;
  Totals totals;
  while (const size_t size = input.read(text.data(), text.size() - kTextPaddingBytes)) {
    for (size_t at = 0, start = 0; at < size; at += kStepBytes, keys.clear(), refs.clear()) {
      const size_t count = find_line_ends({&text[at], std::min(kStepBytes, size - at)}, ends.data());
      for (const uint16_t end : std::span(ends).first(count)) {
        refs.push_back({static_cast<uint32_t>(start), static_cast<uint32_t>(at + end - start)});
        keys.emplace_back(&text[start], refs.back().length);
        start = at + end + 1;
      }
      totals += add_up(text.data(), refs);
      take(keys);
    }
  }
  return totals;
}

// A search among splitters by eight bytes at a time, with no branch but for the end of each level.
class SplitterTrie {
 public:
  explicit SplitterTrie(const std::vector<std::string>& splitters) : splitters_(splitters) {
    build(0, splitters.size(), 0);
  }

  // The key must be padded.
  size_t range_of(std::string_view key) const {
    for (size_t depth = 0, at = 0;; depth += sizeof(uint64_t)) {
      const Level& level = levels_[at];
      const uint64_t word = word_at(key, depth);
      size_t below = 0;
      for (size_t size = level.words.size(); size > 1; size -= size / 2)
        below += level.words[below + (size / 2) - 1] < word ? size / 2 : 0;
      const auto [first, next] = level.groups[below];
      if (level.words[below] != word) return first;
      if (next == 0) return first + (first < splitters_.size() && key >= splitters_[first] ? 1 : 0);
      at = next;
    }
  }

 private:
  struct Level {
    std::vector<uint64_t> words;
    std::vector<std::pair<uint32_t, uint32_t>> groups;  // the first splitter with the word; the next level
  };

  static uint64_t word_at(std::string_view key, size_t depth) {
    if (key.size() <= depth) return 0;
    uint64_t word = 0;
    std::memcpy(&word, key.data() + depth, sizeof word);
    return __builtin_bswap64(word) & (UINT64_MAX << (8 * (8 - std::min<size_t>(key.size() - depth, 8))));
  }

  uint32_t build(size_t begin, size_t end, size_t depth) {
    const auto at = static_cast<uint32_t>(levels_.size());
    Level& level = levels_.emplace_back();
    const auto word_of = [&](size_t one) {
      const std::string padded = splitters_[one] + std::string(sizeof(uint64_t), '\0');
      return word_at(std::string_view(padded).substr(0, splitters_[one].size()), depth);
    };
    for (size_t last = begin; begin < end; begin = last) {
      while (last < end && word_of(last) == word_of(begin)) ++last;
      level.words.push_back(word_of(begin));
      level.groups.emplace_back(begin, last - begin > 1 ? build(begin, last, depth + sizeof(uint64_t)) : 0);
    }
    level.words.push_back(UINT64_MAX);
    level.groups.emplace_back(end, 0);
    return at;
  }

  const std::vector<std::string>& splitters_;
  std::deque<Level> levels_;
};

struct Result {
  double reading_seconds = 0;  // before the first call
  uint64_t written_bytes = 0;
  Totals asked;
};

class Origin {
 public:
  Origin(const Path& last_night, size_t ranges, Path folder) : folder_(std::move(folder)) {
    KeyHasher hasher(kSecret);
    std::vector<std::string> sample;
    std::vector<uint64_t> kept;
    read_keys(last_night, [&](const auto& keys) {
      for (const std::string_view key : keys) hasher.add(key);
      for (size_t at = 0; at < keys.size(); at += 32) sample.emplace_back(keys[at]);
      for (const Hash128 hash : hasher.take()) kept.push_back(static_cast<uint64_t>(hash) | 1);
    });
    File::create(folder_ / "kept").write_at(0, {reinterpret_cast<const char*>(kept.data()), 8 * kept.size()});
    std::ranges::sort(sample);
    for (size_t range = 1; range < ranges; ++range)
      splitters_.push_back(sample[range * sample.size() / ranges]);
    splitters_.erase(std::ranges::unique(splitters_).begin(), splitters_.end());
  }

  Result sorted(const Path& input, double started) {
    LineReader lines(open_files({input}));
    const Runs written = write_runs(lines, {.memory_bytes = kMemoryBytes,
                                            .expected_bytes = std::filesystem::file_size(input),
                                            .file = kSourceRunOptions,
                                            .new_path = [&] { return folder_ / std::to_string(++files_); }});
    Result result{process_seconds() - started};
    SourceRuns runs;
    for (const Path& path : written.paths) {
      runs.push_back(std::make_unique<KeyFile>(File::open(path)));
      result.written_bytes += std::filesystem::file_size(path);
    }
    for (size_t range = 0; range <= splitters_.size(); ++range) {
      Bounds bounds{range == 0 ? "" : splitters_[range - 1]};
      if (range < splitters_.size()) bounds.to = splitters_[range];
      Scratch scratch(budget_);
      FingerprintedSlice slice(scratch);
      SpillBuffer reply(scratch);
      slice.open({runs, bounds}, {kSecret, kModulus, UINT64_MAX}, reply);
      reply.seal();
      slice.answer(
          asks_for(reply, scratch), [](uint64_t) {},
          [&](const Entry& key) { result.asked.add(key.key, key.count); });
    }
    for (const Path& path : written.paths) std::filesystem::remove(path);
    return result;
  }

  Result binned(const Path& input, double started) {
    const SplitterTrie trie(splitters_);
    const size_t block_bytes = std::clamp<size_t>((128 << 20) / (splitters_.size() + 1), 16 << 10, 64 << 10);
    const Pages pages((splitters_.size() + 1) * block_bytes);
    std::vector<size_t> filled(splitters_.size() + 1);
    std::vector<std::vector<Extent>> blocks(filled.size());
    File file = File::temporary(folder_);
    uint64_t end = 0;
    const auto flush = [&](size_t range) {
      file.write_at(end, {pages.data() + (range * block_bytes), filled[range]});
      blocks[range].push_back({end, end + filled[range]});
      end += std::exchange(filled[range], 0);
    };
    std::vector<size_t> ranges;
    read_keys(input, [&](const auto& keys) {
      ranges.clear();
      for (const std::string_view key : keys) {
        const size_t range = ranges.emplace_back(trie.range_of(key));
        for (const size_t ahead : {0, 64, 128})
          __builtin_prefetch(pages.data() + (range * block_bytes) + filled[range] + ahead, 1);
      }
      for (size_t at = 0; at < keys.size(); ++at) {
        const auto size = static_cast<uint16_t>(keys[at].size());
        if (filled[ranges[at]] + sizeof size + size > block_bytes) flush(ranges[at]);
        char* const out = pages.data() + (ranges[at] * block_bytes) + filled[ranges[at]];
        std::memcpy(out, &size, sizeof size);
        std::memcpy(out + sizeof size, keys[at].data(), size);
        filled[ranges[at]] += sizeof size + size;
      }
    });
    for (size_t range = 0; range < filled.size(); ++range) flush(range);
    Result result{process_seconds() - started, end};
    for (const auto& slice : blocks) serve_bins(file, slice, result.asked);
    return result;
  }

  // The table has 64 bits of each hash, and a real one would need each key's range too.
  Result kept(const Path& input, double started) {
    constexpr size_t kAhead = 16;
    const File file = File::open(folder_ / "kept");
    const size_t cells = file.size() / sizeof(uint64_t) * 3 / 2;
    const Pages pages(cells * sizeof(uint64_t));
    auto* const table = reinterpret_cast<uint64_t*>(pages.data());
    std::vector<uint64_t> hashes;
    const auto find_each = [&](auto found) {
      for (size_t at = 0; at < hashes.size(); ++at) {
        if (at + kAhead < hashes.size())
          __builtin_prefetch(table + fingerprint_of(hashes[at + kAhead], cells));
        size_t cell = fingerprint_of(hashes[at], cells);
        while (table[cell] != 0 && table[cell] != hashes[at]) cell = cell + 1 < cells ? cell + 1 : 0;
        found(at, table[cell]);
      }
    };
    for (uint64_t at = 0; at < file.size(); at += 8 * hashes.size()) {
      hashes.resize(std::min<uint64_t>(8192, (file.size() - at) / 8));
      file.read_at(at, reinterpret_cast<char*>(hashes.data()), 8 * hashes.size());
      find_each([&](size_t one, uint64_t& cell) { cell = hashes[one]; });
    }
    KeyHasher hasher(kSecret);
    File next_kept = File::temporary(folder_);
    uint64_t kept_bytes = 0;
    std::string unknown;
    read_keys(input, [&](const auto& keys) {
      for (const std::string_view key : keys) hasher.add(key);
      hashes.clear();
      for (const Hash128 hash : hasher.take()) hashes.push_back(static_cast<uint64_t>(hash) | 1);
      find_each([&](size_t at, uint64_t cell) {
        if (cell == 0) unknown.append(keys[at].data(), keys[at].size() + 1);
      });
      next_kept.write_at(kept_bytes, {reinterpret_cast<const char*>(hashes.data()), 8 * hashes.size()});
      kept_bytes += 8 * hashes.size();
    });
    // A product would sort them where they are, so this copy is not counted.
    const double before_copy = process_seconds();
    File::create(folder_ / "unknown").write_at(0, unknown);
    uncounted_seconds += process_seconds() - before_copy;
    Result result = sorted(folder_ / "unknown", started + uncounted_seconds);
    std::filesystem::remove(folder_ / "unknown");
    result.written_bytes += kept_bytes;
    return result;
  }

  double uncounted_seconds = 0;

 private:
  static SpillBuffer asks_for(const SpillBuffer& reply, Scratch& scratch) {
    SpillBuffer packets(scratch);
    AskWriter asks(packets);
    std::vector<uint64_t> fingerprints;
    uint64_t place = 0;
    for (SpillBuffer::Reader reader(reply); reader.more();) {
      ByteReader packet(reader.fields().sized().substr(sizeof(Hash128) + sizeof(uint32_t)));
      read_rice(packet, fingerprints);
      for (const uint64_t fingerprint : fingerprints) {
        if (is_asked(fingerprint)) asks.add({place, true});
        ++place;
      }
    }
    asks.finish();
    return packets;
  }

  // As in the product, each call reads and checks the blocks.
  void serve_bins(const File& file, const std::vector<Extent>& blocks, Totals& asked) {
    const auto read = [&] {
      size_t size = 0;
      for (const auto [begin, end] : blocks) {
        text_.resize(std::max(text_.size(), size + end - begin));
        file.read_at(begin, &text_[size], end - begin);
        checksums_ += checksum({&text_[size], end - begin});
        size += end - begin;
      }
      return std::string_view(text_).substr(0, size);
    };
    KeyHasher hasher(kSecret);
    std::vector<std::string_view> keys;
    for (ByteReader fields(read()); !fields.done();)
      hasher.add(keys.emplace_back(fields.bytes(take_record<uint16_t>(fields))));
    const std::span<const Hash128> hashes = hasher.take();
    const std::vector<uint64_t> order = order_by_fingerprint(hashes);
    std::vector<uint64_t> fingerprints(order.size());
    for (size_t at = 0; at < order.size(); ++at)
      fingerprints[at] = fingerprint_of(hashes[order[at] % kMostHashes], kModulus);
    std::string packet;
    append_rice(fingerprints, packet);
    ByteReader fields(packet);
    read_rice(fields, fingerprints);

    read();
    std::vector<std::string_view> wanted;
    for (size_t at = 0; at < order.size(); ++at) {
      if (is_asked(fingerprints[at])) wanted.push_back(keys[order[at] % kMostHashes]);
    }
    std::ranges::sort(wanted);
    for (const std::string_view key : wanted) asked.add(key, 1);
  }

  Path folder_;
  std::vector<std::string> splitters_;
  SpillBudget budget_{.free_bytes = 240 << 20, .folder = folder_, .merge_bytes = 15 << 20};
  size_t files_ = 0;
  std::string text_;
  uint64_t checksums_ = 0;
};

void compare_ways(const Path& last_night, const Path& tonight, size_t ranges, const Path& folder) {
  Origin origin(last_night, ranges, folder);
  double started = process_seconds();
  const Totals input = read_keys(tonight, [](const auto&) {});
  const double per_key = 1e9 / static_cast<double>(input.keys);
  fmt::print("reading alone: {:.0f} ns a key\n", (process_seconds() - started) * per_key);
  std::vector<Totals> asked;
  for (const auto& [name, way] :
       {std::pair{"sorted", &Origin::sorted}, {"binned", &Origin::binned}, {"kept", &Origin::kept}}) {
    started = process_seconds();
    const Result result = (origin.*way)(tonight, started);
    const double seconds = process_seconds() - started - origin.uncounted_seconds;
    fmt::print("{}: {:.0f} ns a key, {:.0f} of them before the first call; wrote {:.2f} N\n", name,
               seconds * per_key, result.reading_seconds * per_key,
               static_cast<double>(result.written_bytes) / static_cast<double>(input.bytes));
    asked.push_back(result.asked);
  }
  std::filesystem::remove(folder / "kept");
  if (asked[0] != asked[1]) fail(Fault::kFailed, "the sorted and the binned way gave different keys");
}

}  // namespace
}  // namespace prefixsort

int main(int count, char** arguments) try {
  if (count != 5) throw std::runtime_error("usage: unsorted_nights LAST_NIGHT TONIGHT RANGES SCRATCH_FOLDER");
  prefixsort::compare_ways(arguments[1], arguments[2], std::stoul(arguments[3]), arguments[4]);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
