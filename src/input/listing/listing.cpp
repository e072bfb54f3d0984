// Files lie end to end on one scale of *weight*: each takes its bytes, then a charge for opening it.
// A share is an equal stretch of that scale.
#include "input/listing/listing.h"

#include <fmt/compile.h>

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "base/disk_call.h"
#include "base/error.h"
#include "format/fixed_record.h"
#include "input/file_status.h"
#include "input/listing/path_list.h"
#include "input/roots.h"

namespace prefixsort {
namespace {

constexpr uint64_t kWeightPerFile = 4096;
constexpr uint64_t kFilesPerMark = 256;
constexpr uint64_t kFilesDescribed = 3;

// A place from which the list can be read.
struct Mark {
  uint64_t weight;
  uint64_t position;
};

struct WeightSpan {
  uint64_t begin;
  uint64_t end;
};

// Joins neighbouring shares, and leaves out empty ones.
std::vector<WeightSpan> stretches_of(const std::vector<uint32_t>& numbers, uint32_t count, uint64_t weight) {
  const auto border = [&](uint64_t number) {
    return weight / count * number + weight % count * number / count;
  };
  std::vector<WeightSpan> stretches;
  for (const uint32_t number : numbers) {
    invariant(number < count, "a share's number is below the count");
    const WeightSpan share{border(number), border(number + 1)};
    if (!stretches.empty() && stretches.back().end == share.begin)
      stretches.back().end = share.end;
    else if (share.begin < share.end)
      stretches.push_back(share);
  }
  return stretches;
}

FileState listed_state(const ListedFile& file) { return {file.bytes, file.modified_ns, file.changed_ns}; }

// A rename sets a folder's time of change, and an entry that comes or goes sets its time of modification too.
bool was_moved_after(const Path& path, uint64_t time_ns) {
  for (Path step = path; step.has_relative_path(); step = step.parent_path()) {
    const DiskCall call(Storage::kInput);
    struct stat status{};
    if (::lstat(step.c_str(), &status) != 0) return false;
    const ListedFile found = listed_file({}, status);
    if (found.changed_ns > time_ns && (S_ISLNK(status.st_mode) || found.modified_ns <= time_ns)) return true;
  }
  return false;
}

bool lies_under(const std::set<Path>& paths, std::string_view path) {
  if (paths.empty()) return false;
  for (Path step = path; step.has_relative_path(); step = step.parent_path()) {
    if (paths.contains(step)) return true;
  }
  return false;
}

}  // namespace

void toggle_member(Members& members, const ListedFile& file) {
  const uint64_t hash =
      checksum(file.etag, checksum(file.path, checksum(bytes_of(file.bytes), file.modified_ns)));
  members.at(hash % members.size()) ^= hash;
}

struct Listing::State {
  Roots roots;
  FileList list;
  std::vector<Mark> marks;
  uint64_t files = 0;
  uint64_t bytes = 0;
  uint64_t fingerprint = 0;
  Members members{};
  uint64_t changes = 0;
  uint64_t folder_times = 0;
  uint64_t object_looks = 0;
  uint64_t newest_change_ns = 0;
  uint64_t newest_object_ns = 0;
  NameSketch sketch;
  std::vector<ListedFile> oldest_by_pattern;
  std::string unmatched;
  Path scratch;

  uint64_t weight() const { return bytes + files * kWeightPerFile; }

  void append(const ListedFile& file) {
    if (files % kFilesPerMark == 0) marks.push_back({weight(), list.end()});
    list.append(file);
    ++files;
    bytes += file.bytes;
    fmt::memory_buffer text;
    fmt::format_to(std::back_inserter(text), FMT_COMPILE("{} {} {}{}"), file.bytes, file.modified_ns,
                   file.path, file.etag);
    fingerprint = checksum({text.data(), text.size()}, fingerprint);
  }

  InputFile open_unchanged(const ListedFile& expected) const {
    if (is_s3_url(expected.path))
      return InputFile(S3Object{S3Url::parse(expected.path), expected.bytes, expected.etag});
    InputFile file = roots.open(expected.path);
    file.fix_state(listed_state(expected));
    return file;
  }
};

// Gives the pieces of some shares, one by one.
class Listing::Cursor {
 public:
  Cursor(std::shared_ptr<const State> state, std::vector<WeightSpan> stretches)
      : state_(std::move(state)), stretches_(std::move(stretches)), reader_(state_->list, 0, 0) {
    if (!stretches_.empty()) seek(stretches_[0].begin);
  }

  std::optional<ListedPiece> operator()() {
    while (current_ < stretches_.size()) {
      const WeightSpan stretch = stretches_[current_];
      if (weight_ >= stretch.end || !reader_.next()) {
        if (++current_ < stretches_.size()) seek(stretches_[current_].begin);
        continue;
      }
      const ListedFile& file = reader_.file();
      const uint64_t start = std::exchange(weight_, weight_ + file.bytes + kWeightPerFile);
      const uint64_t begin = std::max(start, stretch.begin) - start;
      // An empty file is opened too, by the share where it starts, in case it has grown.
      if (begin == 0 || begin < file.bytes)
        return ListedPiece{file, begin, piece_end(file, stretch.end - start)};
    }
    return std::nullopt;
  }

 private:
  static uint64_t piece_end(const ListedFile& file, uint64_t offset) {
    return offset < file.bytes ? offset : UINT64_MAX;
  }

  void seek(uint64_t weight) {
    const Mark& mark = *std::prev(std::ranges::upper_bound(state_->marks, weight, {}, &Mark::weight));
    reader_ = FileList::Reader(state_->list, mark.position, state_->list.end());
    weight_ = mark.weight;
  }

  std::shared_ptr<const State> state_;
  std::vector<WeightSpan> stretches_;
  size_t current_ = 0;
  FileList::Reader reader_;
  uint64_t weight_ = 0;  // where the reader's next file starts
};

Listing::Listing(const std::vector<std::string>& patterns, const std::vector<Path>& roots,
                 const Path& scratch, const ListingCutoff& cutoff) {
  auto state = std::make_shared<State>(State{Roots(roots), FileList(scratch)});
  state->scratch = scratch;
  FileSorter sorter(scratch);
  for (const std::string& pattern : patterns) {
    bool matched = false;
    std::optional<ListedFile> oldest;
    const auto add_file = [&](const std::string& path, const struct stat& status) {
      matched = true;
      ListedFile file = listed_file(path, status);
      if (file.changed_ns > cutoff.files_ns ||
          (cutoff.skips_moved && was_moved_after(path, cutoff.files_ns)) || lies_under(cutoff.late, path))
        return;
      state->changes += checksum(path, file.changed_ns);
      state->newest_change_ns = std::max(state->newest_change_ns, file.changed_ns);
      if (file.bytes > 0 &&
          (!oldest || std::tie(file.changed_ns, file.path) < std::tie(oldest->changed_ns, oldest->path)))
        oldest = file;
      sorter.add(std::move(file));
    };
    const auto add_object = [&](const S3Object& object) {
      matched = true;
      if (object.modified_ns > cutoff.objects_ns) return;
      sorter.add({.path = object.url.text(), .bytes = object.bytes, .etag = object.etag});
      state->newest_object_ns = std::max(state->newest_object_ns, object.modified_ns);
    };
    if (pattern.starts_with(kPathListMark))
      for_each_listed(pattern.substr(1), state->roots, add_file, add_object);
    else if (is_s3_url(pattern))
      state->object_looks += for_each_object(pattern, state->roots, add_object);
    else
      state->folder_times += for_each_match(pattern, state->roots, add_file);
    if (!matched) state->unmatched = pattern;
    if (oldest) state->oldest_by_pattern.push_back(*oldest);
  }
  ListedFile numbered;
  sorter.finish([&](const ListedFile& file) {
    numbered = file;
    numbered.position = state->files;
    state->append(numbered);
    state->sketch.add(file);
    toggle_member(state->members, file);
  });
  state_ = std::move(state);
}

uint64_t Listing::files() const { return state_->files; }
uint64_t Listing::bytes() const { return state_->bytes; }
uint64_t Listing::fingerprint() const { return state_->fingerprint; }
const Members& Listing::members() const { return state_->members; }
uint64_t Listing::changes() const { return state_->changes; }
uint64_t Listing::folder_times() const { return state_->folder_times; }
bool Listing::is_one_look() const { return state_->folder_times == 0 && state_->object_looks <= 1; }
uint64_t Listing::newest_change_ns() const { return state_->newest_change_ns; }
uint64_t Listing::newest_object_ns() const { return state_->newest_object_ns; }
const NameSketch& Listing::sketch() const { return state_->sketch; }
const std::vector<ListedFile>& Listing::oldest_by_pattern() const { return state_->oldest_by_pattern; }
const std::string& Listing::unmatched() const { return state_->unmatched; }

std::string Listing::describe() const {
  if (files() == 0) return "no files";
  std::vector<std::string> names;
  for (FileList::Reader all = reader(); names.size() < kFilesDescribed && all.next();)
    names.push_back(all.file().path);
  const uint64_t more = files() - names.size();
  return fmt::format("{}{}", fmt::join(names, ", "), more > 0 ? fmt::format(" and {} more", more) : "");
}

FileList::Reader Listing::reader() const { return {state_->list, 0, state_->list.end()}; }

void Listing::for_each(const std::function<void(const ListedFile&)>& take) const {
  for (FileList::Reader all = reader(); all.next();) take(all.file());
}

Listing Listing::select(const std::function<bool(const ListedFile&)>& keeps) const {
  auto kept = std::make_shared<State>(State{state_->roots, FileList(state_->scratch)});
  kept->scratch = state_->scratch;
  for_each([&](const ListedFile& file) {
    if (keeps(file)) kept->append(file);
  });
  return Listing(std::move(kept));
}

ListedPieces Listing::pieces(const std::vector<uint32_t>& numbers, uint32_t count) const {
  return Cursor(state_, stretches_of(numbers, count, state_->weight()));
}

InputPiece Listing::open(const ListedPiece& piece) const {
  return {.file = state_->open_unchanged(piece.file),
          .begin = piece.begin,
          .end = piece.end,
          .position = piece.file.position};
}

InputPieces Listing::shares(const std::vector<uint32_t>& numbers, uint32_t count) const {
  return [listing = *this, next = pieces(numbers, count)]() -> std::optional<InputPiece> {
    const std::optional<ListedPiece> piece = next();
    return piece ? std::optional(listing.open(*piece)) : std::nullopt;
  };
}

void Listing::check_unchanged(const std::vector<uint32_t>& numbers, uint32_t count) const {
  const ListedPieces all = pieces(numbers, count);
  while (const std::optional<ListedPiece> piece = all()) {
    // Opening a file checks it too, and says what is wrong, but takes ten system calls.
    if (!is_s3_url(piece->file.path) && state_of(piece->file.path) != listed_state(piece->file)) open(*piece);
  }
}

}  // namespace prefixsort
