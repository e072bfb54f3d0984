#include "client/removal_lists.h"

#include <fcntl.h>
#include <sodium.h>
#include <utility>

#include "base/error.h"
#include "client/reading/key_bounds.h"
#include "input/decoding/foreign_formats.h"
#include "job/planning/listed_keys.h"
#include "protocol/ids.h"
#include "sorter/runs.h"

namespace prefixsort {
namespace {

InputPieces only(InputPiece piece) {
  return [left = std::make_shared<std::optional<InputPiece>>(std::move(piece))] {
    return std::exchange(*left, std::nullopt);
  };
}

InputPieces pieces_of(const ChunkFile& chunk) {
  const int copy = ::fcntl(chunk.file().descriptor(), F_DUPFD_CLOEXEC, 0);
  return only({.file = File(copy, "the keys to remove"), .is_chunk = true});
}

SourceRuns sort_keys(const ChunkFile& keys, const RemovalLists::Options& options) {
  if (keys.totals().keys == 0) return {};
  LineReader lines(pieces_of(keys));
  const auto new_path = [&] { return options.scratch / fmt::format("prefixsort-list-{:x}", random_id()); };
  const Runs runs = write_runs(lines, {.memory_bytes = options.memory_bytes,
                                       .expected_bytes = keys.totals().bytes,
                                       .file = kSourceRunOptions,
                                       .new_path = new_path});
  SourceRuns opened;
  for (const Path& path : runs.paths) {
    opened.push_back(std::make_unique<KeyFile>(File::open(path)));
    std::filesystem::remove(path);
  }
  return opened;
}

bool has_marked_key(const SourceRuns& keys) {
  SliceCursor cursor(keys, {std::string(kByteOrderMark)});
  return cursor.next() && cursor.entry().key.starts_with(kByteOrderMark);
}

bool has_inner_cr(std::string_view key) {
  const size_t cr = key.find('\r');
  return cr != std::string_view::npos && key.find_first_not_of('\r', cr) != std::string_view::npos;
}

// Binary keys have CRs by chance, and a control byte in nine. Text has a stray one at most.
bool is_mostly_text(std::string_view key) {
  const auto controls = std::ranges::count_if(key, [](char byte) { return !is_text({&byte, 1}); });
  return 16 * controls <= std::ssize(key);
}

// Looks at one list for signs that CRs end its lines. A single CR inside a line may be a key's own.
class CrLineEnds {
 public:
  void add(std::string_view lines) {
    while (!lines.empty()) {
      const std::string_view line = lines.substr(0, lines.find('\n'));
      lines.remove_prefix(line.size() + 1);
      if (line.find_first_not_of('\r') == std::string_view::npos || line == first_) continue;
      const bool is_first = first_.empty();
      if (is_first) first_ = line;
      others_start_with_cr_ &= is_first || line.starts_with('\r');
      if (!has_inner_cr(line)) continue;
      const bool has_several = std::ranges::count(line, '\r') > 1;
      const bool is_words = is_mostly_text(line);
      if (has_several && is_words) sure_ = line.substr(0, kShownBytes);
      if (has_several || is_words) likely_ = line.substr(0, kShownBytes);
    }
  }

  // The start of a line that shows it, or nothing. One of the two signs is enough unless some line shows that
  // the list has LF line ends, and not LF CR.
  const std::string& example() const { return others_start_with_cr_ ? likely_ : sure_; }

 private:
  static constexpr size_t kShownBytes = 60;

  std::string first_;
  bool others_start_with_cr_ = true;
  std::string likely_;
  std::string sure_;
};

// Cuts sorted keys into chunks, each key once. Thread-safe.
class ListCutter {
 public:
  ListCutter(const SourceRuns& keys, pb::TableView table, uint64_t most_bytes, Path scratch)
      : keys_(keys, {}), table_(std::move(table)), most_bytes_(most_bytes), scratch_(std::move(scratch)) {}

  std::optional<NewChunk> next() {
    // A smaller chunk costs more in calls than it saves, so it takes in the next range's keys too.
    constexpr uint64_t kLeastBytes = 4 << 10;
    constexpr size_t kMostBoundBytes = 200;
    const std::lock_guard lock(mutex_);
    if (!has_key_) return std::nullopt;
    NewChunk chunk{ChunkFile(scratch_)};
    chunk.description.set_role(pb::Chunk::REMOVED_KEYS);
    const size_t first_range = range_of(keys_.entry().key);
    size_t range = first_range;
    std::optional<std::string> end = Bounds::of_range(splitters_, range).to;
    std::string lines;
    for (uint64_t bytes = 0; has_key_ && bytes < most_bytes_; has_key_ = keys_.next()) {
      const std::string_view key = keys_.entry().key;
      if (end && key >= *end) {
        if (bytes >= kLeastBytes) break;
        end = Bounds::of_range(splitters_, range = range_of(key)).to;
      }
      lines.append(key).push_back('\n');
      bytes += key.size() + 1;
      if (lines.size() > kMaxKeyBytes) chunk.file.add(std::exchange(lines, {}));
    }
    if (!lines.empty()) chunk.file.add(lines);
    chunk.file.finish();

    KeyBounds bounds{Bounds::of_range(splitters_, first_range).from.substr(0, kMostBoundBytes), end};
    if (end && end->size() > kMostBoundBytes) {
      KeyBounds wider;
      wider.keep_prefix(end->substr(0, kMostBoundBytes));
      bounds.to = wider.to;
    }
    if (table_.has_summary())
      *chunk.description.mutable_bounds() = Bounds{bounds.from, bounds.to}.to_message();
    const auto view = std::ranges::lower_bound(table_.ranges(), range, {}, &pb::RangeView::range);
    if (view != table_.ranges().end()) chunk.wanted.assign(view->holders().begin(), view->holders().end());
    return chunk;
  }

 private:
  size_t range_of(std::string_view key) const {
    return splitters_.count_while([&](std::string_view splitter) { return splitter <= key; });
  }

  std::mutex mutex_;
  SliceCursor keys_;
  bool has_key_ = keys_.next();
  pb::TableView table_;
  KeyList splitters_{table_.splitters()};
  uint64_t most_bytes_;
  Path scratch_;
};

}  // namespace

void check_prefix(const std::string& prefix) {
  // An unset variable in a script would otherwise take every key, and a line of a CRLF file none.
  if (prefix.empty() || prefix.size() > kMaxKeyBytes || prefix.find('\n') != std::string::npos ||
      prefix.ends_with('\r'))
    fail(Fault::kUsage, "a prefix to remove cannot be empty, hold an LF, end in CR, or be longer than a key");
}

void read_list(InputPiece list, const LineReaderOptions& reading,
               const std::function<void(std::string_view lines)>& take) {
  const std::string name = list.file.path().string();
  list.file.fix_state();
  LineReader lines(only(std::move(list)), reading);
  std::string buffer(kMaxKeyBytes + 1, '\0');
  for (bool first = true; const size_t size = lines.read(buffer.data(), buffer.size()); first = false) {
    if (first && std::string_view(buffer.data(), size).starts_with(kByteOrderMark)) {
      fail(Fault::kBadInput,
           "{} starts with a byte order mark, which would be part of its first key. Save it without one and "
           "with LF line ends, as dos2unix does; if the key really starts so, put another first",
           name);
    }
    take({buffer.data(), size});
  }
}

RemovalLists::RemovalLists(const InputPieces& keys, const std::vector<std::string>& prefixes,
                           const Options& options)
    : scratch_(options.scratch),
      prefixes_(prefixes.begin(), prefixes.end()),
      digest_(crypto_generichash_BYTES_MIN, '\0') {
  crypto_generichash_state state;
  ::crypto_generichash_init(&state, nullptr, 0, digest_.size());
  const auto hash = [&](std::string_view bytes) {
    ::crypto_generichash_update(&state, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
  };
  for (const std::string& prefix : prefixes_) {
    check_prefix(prefix);
    hash(prefix + '\n');
  }
  hash("\n");
  ChunkFile spool(options.scratch);
  while (std::optional<InputPiece> list = keys()) {
    CrLineEnds cr_line_ends;
    read_list(std::move(*list), options.reading, [&](std::string_view lines) {
      spool.add(lines);
      hash(lines);
      cr_line_ends.add(lines);
    });
    if (inner_cr_.empty()) inner_cr_ = cr_line_ends.example();
  }
  ::crypto_generichash_final(&state, reinterpret_cast<unsigned char*>(digest_.data()), digest_.size());
  totals_ = spool.totals();
  keys_ = sort_keys(spool, options);
}

bool RemovalLists::is_long() const { return is_applied_by_range(totals_.keys, UINT64_MAX); }

// A line with a byte order mark may be meant for a key of any range.
bool RemovalLists::goes_by_range(const pb::TableSummary& table) const {
  return prefixes_.empty() && is_applied_by_range(totals_.keys, table.totals().keys()) &&
         !has_marked_key(keys_);
}

MarkSteps RemovalLists::marks(const std::string& secret, uint64_t most_bytes) const {
  constexpr uint64_t kStepBytes = 64 << 10;
  MarkSteps steps;
  uint64_t bytes = 0;
  auto step_for = [&, step_end = uint64_t{0}](uint64_t more_bytes) mutable -> pb::MarkStep& {
    if (bytes >= step_end) {
      steps.emplace_back().set_secret(secret);
      step_end = bytes + kStepBytes;
    }
    bytes += more_bytes;
    return steps.back();
  };
  for (SliceCursor key(keys_, {}); bytes <= most_bytes && key.next();)
    append_mark(secret, key.entry().key, *step_for(kMarkBytes).mutable_removed());
  for (const std::string& prefix : prefixes_) {
    const std::string mark = prefix_mark(secret, prefix);
    step_for(mark.size()).add_prefixes(mark);
  }
  return steps;
}

ChunkSource RemovalLists::chunks(pb::TableView table) const {
  // Every node fetches all chunks of a list that is not cut by range, so those are few.
  constexpr uint64_t kWholeChunks = 16;
  constexpr uint64_t kLeastChunkBytes = 64 << 10;
  const uint64_t most_bytes =
      table.has_summary() ? kMostChunkBytes
                          : std::clamp(totals_.bytes / kWholeChunks, kLeastChunkBytes, kMostChunkBytes);
  const bool has_mark = has_marked_key(keys_);
  auto cutter = std::make_shared<ListCutter>(keys_, std::move(table), most_bytes, scratch_);
  auto has_prefixes = std::make_shared<std::atomic<bool>>(!prefixes_.empty());
  auto has_told_cr = std::make_shared<std::atomic<bool>>(false);
  return [=, this](const std::function<void()>& check) -> std::optional<NewChunk> {
    check();
    if (!has_prefixes->exchange(false)) {
      std::optional<NewChunk> keys = cutter->next();
      if (keys && !has_told_cr->exchange(true)) {
        keys->description.set_inner_cr(inner_cr_);
        keys->description.set_has_mark(has_mark);
      }
      return keys;
    }
    NewChunk chunk{ChunkFile(scratch_)};
    chunk.description.set_role(pb::Chunk::REMOVED_PREFIXES);
    for (const std::string& prefix : prefixes_) chunk.file.add(prefix + '\n');
    chunk.file.finish();
    return chunk;
  };
}

}  // namespace prefixsort
