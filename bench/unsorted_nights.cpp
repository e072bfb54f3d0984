// What a rewritten night costs one origin in three ways. See journal/unsorted-nights.md.
//
//   sorted  sorted runs, whose slices are hashed when their holders call
//   binned  no sort: each key is appended to its range's blocks, which are hashed likewise
//   sifted  the product: keys whose hashes the origin has kept are taken out at once, and only the rest are
//           sorted; but where keys have moved, it goes the first way
//
// usage: unsorted_nights LAST_NIGHT_FILE TONIGHT_FILE RANGES SCRATCH_FOLDER
//
// In place of a holder, the same 2.3% of the fingerprints are asked for in the first two. Keys must be under
// 64 KiB.

#include <cstdio>
#include <ctime>
#include <deque>

#include "delta/sieve.h"
#include "exchange/origin/fingerprinted_slice.h"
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
    std::vector<std::string> sample;
    pb::KeptHeader header;
    *header.mutable_totals() = to_message(read_keys(last_night, [&](const auto& keys) {
      for (size_t at = 0; at < keys.size(); at += 32) sample.emplace_back(keys[at]);
    }));
    std::ranges::sort(sample);
    for (size_t range = 1; range < ranges; ++range)
      splitters_.push_back(sample[range * sample.size() / ranges]);
    splitters_.erase(std::ranges::unique(splitters_).begin(), splitters_.end());
    for (const std::string& splitter : splitters_) list_.add(splitter, 0);
    header.set_secret(kSecret);
    header.set_splitters(list_.stored());
    const SourceRuns runs = sort(last_night, {});
    const double started = process_seconds();
    write_kept_hashes(nullptr, runs, header, File::create(folder_ / "kept"), [] {});
    keeping_seconds = process_seconds() - started;
  }

  Result sorted(const Path& input, double started) { return serve(sort(input, {}), started); }

  Result sifted(const Path& input, double started) {
    const KeptHashes kept(folder_ / "kept");
    const auto open = [&](uint32_t share, uint32_t shares) {
      const uint64_t begin = std::filesystem::file_size(input) * share / shares;
      return std::make_unique<LineReader>([begin, all = open_files({input})] {
        std::optional<InputPiece> piece = all();
        if (piece) piece->begin = begin;
        return piece;
      });
    };
    if (!Sieve::would_find_keys(kept, open)) return sorted(input, started);
    Sieve sieve(kept, [] {});
    const SourceRuns runs = sort(input, {.filter = [&](std::span<char> lines) { return sieve.sift(lines); }});
    sieve.finish(File::create(folder_ / "dropped"));
    const KeyFile dropped(File::open(folder_ / "dropped"));
    Result result{process_seconds() - started, written_bytes_ + std::filesystem::file_size(dropped.path())};
    std::filesystem::remove(dropped.path());
    for (size_t range = 0; range <= list_.size(); ++range) {
      const Bounds bounds = Bounds::of_range(list_, range);
      for_each_dropped(dropped, bounds, [&](const CountedHash& key) { checksums_ += key.count; });
      for (SliceCursor keys(runs, bounds); keys.next();)
        result.asked.add(keys.entry().key, keys.entry().count);
    }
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

  double keeping_seconds = 0;

 private:
  SourceRuns sort(const Path& input, LineReaderOptions options) {
    LineReader lines(open_files({input}), std::move(options));
    const Runs written = write_runs(lines, {.memory_bytes = kMemoryBytes,
                                            .expected_bytes = std::filesystem::file_size(input),
                                            .file = kSourceRunOptions,
                                            .new_path = [&] { return folder_ / std::to_string(++files_); }});
    SourceRuns runs;
    written_bytes_ = 0;
    for (const Path& path : written.paths) {
      runs.push_back(std::make_unique<KeyFile>(File::open(path)));
      written_bytes_ += std::filesystem::file_size(path);
      std::filesystem::remove(path);
    }
    return runs;
  }

  Result serve(const SourceRuns& runs, double started) {
    Result result{process_seconds() - started, written_bytes_};
    for (size_t range = 0; range <= list_.size(); ++range) {
      const Bounds bounds = Bounds::of_range(list_, range);
      Scratch scratch(budget_);
      FingerprintedSlice slice(scratch);
      SpillBuffer reply(scratch);
      slice.open({runs, bounds}, {kSecret, kModulus, UINT64_MAX}, reply);
      reply.seal();
      slice.answer(
          asks_for(reply, scratch), [](uint64_t) {},
          [&](const Entry& key) { result.asked.add(key.key, key.count); });
    }
    return result;
  }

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
  KeyList list_;                // of the same
  uint64_t written_bytes_ = 0;  // by the last sort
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
  fmt::print("keeping the hashes, after the commit: {:.0f} ns a key\n", origin.keeping_seconds * per_key);
  std::vector<Totals> asked;
  for (const auto& [name, way] :
       {std::pair{"sorted", &Origin::sorted}, {"binned", &Origin::binned}, {"sifted", &Origin::sifted}}) {
    started = process_seconds();
    const Result result = (origin.*way)(tonight, started);
    const double seconds = process_seconds() - started;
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
