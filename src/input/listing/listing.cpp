// Files lie end to end on one scale of *weight*: each takes its bytes, then a charge for opening it.
// A share is an equal stretch of that scale.
#include "input/listing/listing.h"

#include <fcntl.h>
#include <fmt/compile.h>
#include <sys/param.h>

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "base/disk_call.h"
#include "base/error.h"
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
std::vector<WeightSpan> stretches_of(const std::vector<uint32_t>& numbers, uint32_t count,
                                     const auto& border) {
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

// Whether the path may have led to another file at that time: a link on the way is newer, or a folder may
// have been renamed. That sets the time of change of the folder and of the one around it, and an arrival only
// one.
bool may_be_switched(const Path& path, uint64_t since_ns, int links_left = MAXSYMLINKS) {
  const DiskCall call(Storage::kInput);
  const auto is_newer = [&](const struct stat& status) {
    return listed_file("", status).changed_ns > since_ns;
  };
  Path place;
  for (const Path& step : path) {
    place /= step;
    struct stat status{};
    if (!ask_status(AT_FDCWD, place.c_str(), AT_SYMLINK_NOFOLLOW, status)) return true;
    if (struct stat outer{}; S_ISDIR(status.st_mode) && is_newer(status) && place.has_relative_path() &&
                             (!ask_status(AT_FDCWD, (place / "..").c_str(), 0, outer) || is_newer(outer)))
      return true;
    if (!S_ISLNK(status.st_mode)) continue;
    std::error_code error;
    const Path target = place.parent_path() / std::filesystem::read_symlink(place, error);
    if (error || links_left == 0 || is_newer(status) || may_be_switched(target, since_ns, links_left - 1))
      return true;
  }
  return false;
}

}  // namespace

struct Listing::State {
  Roots roots;
  Path scratch;
  uint64_t copied_by_ns = 0;
  int64_t seen_us = steady_us();
  FileList list{scratch};  // the files, and then the folders
  uint64_t files_end = 0;
  std::vector<Mark> marks;
  uint64_t files = 0;
  uint64_t bytes = 0;
  uint64_t fingerprint = 0;
  uint64_t changes = 0;
  uint64_t folder_times = 0;
  uint64_t object_looks = 0;
  uint64_t newest_change_ns = 0;
  bool has_path_list = false;
  uint64_t unchecked_lists = 0;
  std::string unmatched;
  std::vector<std::vector<std::string>> file_patterns;  // as steps

  uint64_t weight() const { return bytes + files * kWeightPerFile; }

  void append(const ListedFile& file) {
    list.append(file);
    if (file.path.ends_with('/')) return;
    if (files % kFilesPerMark == 0) marks.push_back({weight(), files_end});
    files_end = list.end();
    if (!is_s3_url(file.path)) changes += checksum(file.path, file.changed_ns);
    newest_change_ns = std::max(newest_change_ns, file.changed_ns);
    ++files;
    bytes += file.bytes;
    fmt::memory_buffer text;
    fmt::format_to(std::back_inserter(text), FMT_COMPILE("{} {} {}{}"), file.bytes, file.modified_ns,
                   file.path, file.etag);
    fingerprint = checksum({text.data(), text.size()}, fingerprint);
  }

  const Mark& mark_before(uint64_t at) const {
    return *std::prev(std::ranges::upper_bound(marks, at, {}, &Mark::weight));
  }

  uint64_t snap(uint64_t border, uint64_t object_bytes) const {
    if (border >= weight()) return border;
    uint64_t start = mark_before(border).weight;
    FileList::Reader reader(list, mark_before(border).position, files_end);
    const auto end = [&] { return start + reader.file().bytes + kWeightPerFile; };
    while (reader.next() && end() <= border) start = end();
    const std::string& path = reader.file().path;
    const uint64_t distance = std::min(border - start, end() - border);
    const bool is_packed = path.ends_with(".gz") || path.ends_with(".bgz") || path.ends_with(".zst");
    if (!is_packed && !(is_s3_url(path) && distance <= object_bytes)) return border;
    return border - start == distance ? start : end();
  }

  FileState listed_state(const ListedFile& file, const std::optional<FileState>& now) const {
    // A path that was switched leads to an old file too, and perhaps to one of the same size and time.
    const bool may_be_copy = now && now->changed_ns <= copied_by_ns && now->changed_ns != file.changed_ns &&
                             !may_be_switched(file.path, copied_by_ns);
    return {file.bytes, file.modified_ns, may_be_copy ? now->changed_ns : file.changed_ns, seen_us};
  }

  InputFile open_unchanged(const ListedFile& expected, bool may_watch) const {
    if (is_s3_url(expected.path))
      return InputFile(S3Object{S3Url::parse(expected.path), expected.bytes, expected.etag});
    InputFile file = roots.open(expected.path);
    file.fix_state(listed_state(expected, copied_by_ns == 0 ? std::nullopt : state_of(file.descriptor())),
                   may_watch);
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
    const Mark& mark = state_->mark_before(weight);
    reader_ = FileList::Reader(state_->list, mark.position, state_->files_end);
    weight_ = mark.weight;
  }

  std::shared_ptr<const State> state_;
  std::vector<WeightSpan> stretches_;
  size_t current_ = 0;
  FileList::Reader reader_;
  uint64_t weight_ = 0;  // where the reader's next file starts
};

Listing::Listing(const std::vector<std::string>& patterns, const std::vector<Path>& roots,
                 const Path& scratch, const std::vector<Path>& secrets) {
  auto state = std::make_shared<State>(State{Roots(roots), scratch});
  state->roots.keep_secret(secrets);
  FileSorter sorter(scratch);
  FileSort folders(scratch, FileSort::by_path);
  const auto add_parent = [&](const std::string& path, const struct stat& status) {
    folders.add(listed_file(path, status));
  };
  const auto add_folder = [&](const std::string& path, const struct stat& status) {
    ListedFile folder = listed_file(path, status);
    state->folder_times += checksum(path, folder.changed_ns);
    folders.add(std::move(folder));
  };
  for (const std::string& pattern : patterns) {
    bool matched = false;
    const auto add_file = [&](const std::string& path, const struct stat& status) {
      matched = true;
      sorter.add(listed_file(path, status));
    };
    const auto add_object = [&](const S3Object& object) {
      matched = true;
      sorter.add({.path = object.url.text(), .bytes = object.bytes, .etag = object.etag});
    };
    if (pattern.starts_with(kPathListMark))
      state->unchecked_lists +=
          for_each_listed(pattern.substr(1), state->roots, add_file, add_object, add_parent) ? 0 : 1;
    else if (is_s3_url(pattern))
      state->object_looks += for_each_object(pattern, state->roots, add_object);
    else
      for_each_match(pattern, state->roots, add_file, add_folder, add_parent);
    if (pattern.starts_with('/')) state->file_patterns.push_back(tidy_pattern(split_path(pattern)));
    state->has_path_list |= pattern.starts_with(kPathListMark);
    if (!matched) state->unmatched = pattern;
  }
  ListedFile numbered;
  sorter.finish([&](const ListedFile& file) {
    numbered = file;
    numbered.position = state->files;
    state->append(numbered);
  });
  ListedFile last;
  folders.finish([&](const ListedFile& folder) {
    if (folder.path == last.path) return;
    const uint64_t depth = folder.device == last.device ? last.position : mount_depth(folder);
    last = folder;
    last.position = depth;
    state->append(last);
  });
  state->seen_us = steady_us();
  state_ = std::move(state);
}

Listing Listing::restore(const FileList& stored, const std::vector<Path>& roots, const Path& scratch,
                         uint64_t copied_by_ns, const std::vector<Path>& secrets) {
  auto state = std::make_shared<State>(State{Roots(roots), scratch, copied_by_ns});
  state->roots.keep_secret(secrets);
  for (FileList::Reader all(stored, 0, stored.end()); all.next();) state->append(all.file());
  return Listing(std::move(state));
}

uint64_t Listing::files() const { return state_->files; }
uint64_t Listing::bytes() const { return state_->bytes; }
uint64_t Listing::fingerprint() const { return state_->fingerprint; }
uint64_t Listing::changes() const { return state_->changes; }
uint64_t Listing::folder_times() const { return state_->folder_times; }
bool Listing::is_one_look() const { return state_->folder_times == 0 && state_->object_looks <= 1; }
bool Listing::has_path_list() const { return state_->has_path_list; }
uint64_t Listing::unchecked_lists() const { return state_->unchecked_lists; }
uint64_t Listing::newest_change_ns() const { return state_->newest_change_ns; }
const std::string& Listing::unmatched() const { return state_->unmatched; }

bool Listing::could_have(std::string_view path) const {
  return std::ranges::any_of(state_->file_patterns, [&](GlobSteps steps) {
    return !steps.empty() && path_matches(steps, path.substr(1));
  });
}

std::string Listing::describe() const {
  if (files() == 0) return "no files";
  std::vector<std::string> names;
  for (FileList::Reader all = reader(); names.size() < kFilesDescribed && all.next();)
    names.push_back(all.file().path);
  const uint64_t more = files() - names.size();
  return fmt::format("{}{}", fmt::join(names, ", "), more > 0 ? fmt::format(" and {} more", more) : "");
}

FileList::Reader Listing::reader() const { return {state_->list, 0, state_->files_end}; }
FileList::Reader Listing::folders() const { return {state_->list, state_->files_end, state_->list.end()}; }
const FileList& Listing::stored() const { return state_->list; }

void Listing::for_each(const TakeFile& take) const {
  for (FileList::Reader all = reader(); all.next();) take(all.file());
}

void Listing::join(const Listing& other, const TakePair& take) const {
  FileList::Reader others = other.reader();
  bool has_more = others.next();
  for_each([&](const ListedFile& file) {
    for (; has_more && others.file().path < file.path; has_more = others.next())
      take(nullptr, &others.file());
    const bool is_in_both = has_more && others.file().path == file.path;
    take(&file, is_in_both ? &others.file() : nullptr);
    if (is_in_both) has_more = others.next();
  });
  for (; has_more; has_more = others.next()) take(nullptr, &others.file());
}

Listing Listing::derive(const std::function<void(const TakeFile&)>& make) const {
  auto made =
      std::make_shared<State>(State{state_->roots, state_->scratch, state_->copied_by_ns, state_->seen_us});
  make([&](const ListedFile& file) { made->append(file); });
  return Listing(std::move(made));
}

Listing Listing::select(const std::function<bool(const ListedFile&)>& keeps) const {
  return derive([&](const TakeFile& keep) {
    for_each([&](const ListedFile& file) {
      if (keeps(file)) keep(file);
    });
  });
}

Listing Listing::snapped(uint64_t readers) const {
  Listing copy = *this;
  copy.snap_bytes_ = state_->weight() / std::max<uint64_t>(readers, 1) / 32;
  return copy;
}

ListedPieces Listing::pieces(const std::vector<uint32_t>& numbers, uint32_t count) const {
  const auto border = [&, weight = state_->weight()](uint64_t number) {
    const uint64_t even = (weight / count * number) + (weight % count * number / count);
    return snap_bytes_ ? state_->snap(even, *snap_bytes_) : even;
  };
  return Cursor(state_, stretches_of(numbers, count, border));
}

InputPiece Listing::open(const ListedPiece& piece) const {
  return {.file = state_->open_unchanged(piece.file, true),
          .begin = piece.begin,
          .end = piece.end,
          .position = piece.file.position};
}

InputFile Listing::open_unwatched(const ListedFile& file) const {
  return state_->open_unchanged(file, false);
}

InputPieces Listing::shares(const std::vector<uint32_t>& numbers, uint32_t count) const {
  return [listing = *this, next = pieces(numbers, count)]() -> std::optional<InputPiece> {
    const std::optional<ListedPiece> piece = next();
    return piece ? std::optional(listing.open(*piece)) : std::nullopt;
  };
}

void Listing::check_unchanged(const std::vector<uint32_t>& numbers, uint32_t count) const {
  const ListedPieces all = pieces(numbers, count);
  std::vector<std::string> troubles;
  for (auto piece = all(); piece && troubles.size() < kFilesDescribed; piece = all()) {
    if (is_s3_url(piece->file.path)) continue;
    const std::optional<FileState> now = state_of(piece->file.path);
    try {
      // Opening a file checks it too, and says what is wrong, but takes ten system calls.
      if (now != state_->listed_state(piece->file, now)) open(*piece);
    } catch (const Error& error) {
      if (error.fault() != Fault::kBadInput) throw;
      troubles.emplace_back(error.what());
    }
  }
  if (!troubles.empty())
    fail(Fault::kBadInput, "input is missing or has changed: {}", fmt::join(troubles, "; "));
}

}  // namespace prefixsort
