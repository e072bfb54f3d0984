#include "input/listing/list_check.h"

#include "base/disk_call.h"
#include "input/file_status.h"
#include "s3/client.h"

namespace prefixsort {
namespace {

using enum ListCheck::Verdict;

bool is_alike(const ListedFile& one, const ListedFile& other) {
  return one.bytes == other.bytes && one.modified_ns == other.modified_ns && one.etag == other.etag;
}

// A copy gets a new time of change, and anyone may set a time of modification, so it takes both.
bool is_older(const ListedFile& one, const ListedFile& other) {
  return one.modified_ns < other.modified_ns && one.changed_ns < other.changed_ns;
}

std::optional<ListedFile> look_up(const std::string& path) {
  if (is_s3_url(path)) {
    const std::optional<S3Object> object = find_object(S3Url::parse(path));
    if (!object) return std::nullopt;
    return ListedFile{.path = path, .bytes = object->bytes, .etag = object->etag};
  }
  const DiskCall call(Storage::kInput);
  // The first call makes a network file system ask its server.
  const bool is_of_its_kind = state_of(path).has_value() != path.ends_with('/');
  struct stat status{};
  if (!is_of_its_kind || ::stat(path.c_str(), &status) != 0) return std::nullopt;
  return listed_file(path, status);
}

class Checker {
 public:
  explicit Checker(const Listing& list) : folders_(list.folders()), has_folder_(folders_.next()) {}

  // In order of path.
  void compare(const ListedFile* listed, const ListedFile* seen) {
    const std::string& path = (listed != nullptr ? listed : seen)->path;
    enter_folders_of(path);
    if (listed != nullptr && seen != nullptr && is_alike(*listed, *seen)) return note_common(*listed);
    if (check_.verdict == kObjects) return;
    const std::optional<ListedFile> own = look_up(path);
    if (listed == nullptr && !own) {
      check_.has_leavers = true;
    } else if (listed != nullptr && own && is_alike(*listed, *own)) {
      note_common(*listed);
    } else if (is_s3_url(path)) {
      note(kObjects, path);
    } else if (listed != nullptr && own && own->inode == listed->inode && is_older(*own, *listed)) {
      note(kIsBehind, path);
    } else {
      (own ? open_.back().unlisted : open_.back().absent) = path;
    }
  }

  ListCheck finish() {
    while (!open_.empty()) leave_folder();
    return check_;
  }

 private:
  struct Folder {
    ListedFile listed;
    // Both sides have a file in it. A bare mount point has the path of what belongs there, and any time.
    bool is_same_here = false;
    std::string unlisted;  // a file that this machine has, and the list lacks
    std::string absent;    // a listed one that this machine lacks
  };

  void note(ListCheck::Verdict verdict, const std::string& file) {
    if (!file.empty() && verdict > check_.verdict)
      std::tie(check_.verdict, check_.file) = std::tie(verdict, file);
  }

  void note_common(const ListedFile& file) {
    for (Folder& folder : open_)
      folder.is_same_here |= !folder.listed.path.empty() && folder.listed.device == file.device;
  }

  void enter_folders_of(const std::string& path) {
    while (!path.starts_with(open_.back().listed.path)) leave_folder();
    for (; has_folder_ && folders_.file().path < path; has_folder_ = folders_.next()) {
      if (path.starts_with(folders_.file().path)) open_.push_back({folders_.file()});
    }
  }

  void leave_folder() {
    const Folder folder = std::move(open_.back());
    open_.pop_back();
    if (folder.unlisted.empty() && folder.absent.empty()) return;
    const std::optional<ListedFile> own = folder.is_same_here ? look_up(folder.listed.path) : std::nullopt;
    note(own && is_older(*own, folder.listed) ? kIsBehind : kObjects, folder.unlisted);
    note(own && is_older(folder.listed, *own) ? kObjects : kIsBehind, folder.absent);
  }

  FileList::Reader folders_;
  bool has_folder_;
  std::vector<Folder> open_{
      1};  // the first stands for no folder, and the rest are those around the last path
  ListCheck check_;
};

}  // namespace

ListCheck check_list(const Listing& list, const Listing& view) {
  Checker checker(list);
  list.join(view, std::bind_front(&Checker::compare, &checker));
  return checker.finish();
}

}  // namespace prefixsort
