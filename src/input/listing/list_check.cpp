#include "input/listing/list_check.h"

#include <fcntl.h>

#include <algorithm>
#include <set>

#include "input/file_status.h"
#include "input/listing/path_list.h"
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

// And not a copy each.
bool is_same(const ListedFile& one, const ListedFile& other) {
  return one.inode == other.inode && one.changed_ns == other.changed_ns;
}

std::optional<ListedFile> look_up(const std::string& path) {
  if (is_s3_url(path)) {
    const std::optional<S3Object> object = find_object(S3Url::parse(path));
    if (!object) return std::nullopt;
    return ListedFile{.path = path, .bytes = object->bytes, .etag = object->etag};
  }
  struct stat status{};
  if (!ask_status(AT_FDCWD, path.c_str(), 0, status) || S_ISREG(status.st_mode) == path.ends_with('/'))
    return std::nullopt;
  return listed_file(path, status);
}

bool has_older_path_list(const Listing& list) {
  for (FileList::Reader folders = list.folders(); folders.next();) {
    const ListedFile& listed = folders.file();
    if (!listed.path.starts_with(kPathListMark)) continue;
    const std::optional<ListedFile> own = look_up(listed.path.substr(1, listed.path.size() - 2));
    if (own && is_older(listed, *own)) return true;
  }
  return false;
}

class Checker {
 public:
  Checker(const Listing& list, const Listing& view, bool is_view_older)
      : has_path_list_(view.has_path_list()),
        has_newer_path_list_(has_path_list_ && has_older_path_list(list)),
        is_view_older_(is_view_older),
        folders_(list.folders()),
        has_folder_(folders_.next()) {
    list.join(view, [this](const ListedFile* listed, const ListedFile* seen) {
      if (listed == nullptr || seen == nullptr) return;
      has_common_file_ |= is_alike(*listed, *seen);
      if (is_same(*listed, *seen)) same_devices_.emplace(listed->device, seen->device);
    });
  }

  // In order of path.
  void compare(const ListedFile* listed, const ListedFile* seen) {
    const std::string& path = (listed != nullptr ? listed : seen)->path;
    enter_folders_of(path);
    if (listed != nullptr && seen != nullptr && is_alike(*listed, *seen)) return note_common(*listed, *seen);
    if (check_.verdict == kObjects) return;
    const std::optional<ListedFile> own = look_up(path);
    // Objects have no links, so one that matches a pattern need only exist.
    const bool is_input_here = seen != nullptr || (is_s3_url(path) && !has_path_list_);
    if (listed == nullptr && !own) {
      has_leavers_ = true;
    } else if (listed != nullptr && own && is_alike(*listed, *own) && (is_input_here || is_view_older_)) {
      has_arrivals_ |= !is_input_here;
      note_common(*listed, *own);
    } else if (is_s3_url(path) || has_newer_path_list_) {
      note(kObjects, path);
    } else if (listed != nullptr && own && own->inode == listed->inode && is_older(*own, *listed)) {
      note(kIsBehind, path);
    } else {
      (own ? open_.back().unlisted : open_.back().absent) = path;
    }
  }

  // A file of the view is gone, and may have been moved past the lister's walks.
  bool has_leavers() const { return has_leavers_; }
  // A listed file is here, and not in the view.
  bool has_arrivals() const { return has_arrivals_; }

  ListCheck finish() {
    while (!open_.empty()) leave_folder();
    return check_;
  }

 private:
  struct Folder {
    ListedFile listed;
    // Both sides have a file in it. A bare mount point has the path of what belongs there, and any time.
    bool has_common_file = false;
    std::string unlisted;  // a file that this machine has, and the list lacks
    std::string absent;    // a listed one that this machine lacks
  };

  void note(ListCheck::Verdict verdict, const std::string& file) {
    if (!file.empty() && verdict > check_.verdict)
      std::tie(check_.verdict, check_.file) = std::tie(verdict, file);
  }

  void note_common(const ListedFile& listed, const ListedFile& own) {
    check_.has_copies |= own.changed_ns != listed.changed_ns;
    if (is_same(listed, own)) same_devices_.emplace(listed.device, own.device);
    for (Folder& folder : open_)
      folder.has_common_file |= !folder.listed.path.empty() && folder.listed.device == listed.device;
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
    const std::optional<ListedFile> own = look_up(folder.listed.path);
    // Of two copies of a folder, the unfinished one has the later times.
    const bool is_one = own && own->inode == folder.listed.inode &&
                        same_devices_.contains({folder.listed.device, own->device});
    // No folder's times tell what a list of paths should have.
    const bool is_stale = is_one && !has_path_list_ && is_older(*own, folder.listed);
    // A file server needs no mount, but it has the inode that its clients see.
    const bool lacks_mount = own && own->inode != folder.listed.inode && !has_common_file_ &&
                             mount_depth(*own) < folder.listed.position;
    note(is_stale || lacks_mount ? kIsBehind : kObjects, folder.unlisted);
    if (folder.absent.empty()) return;
    // A folder that is no mount point may have been emptied, or deleted from the one around it.
    Folder& outer = open_.back();
    const bool is_part = !outer.listed.path.empty() && outer.listed.device == folder.listed.device;
    if (is_part && !own) outer.absent = folder.absent;
    const bool is_deleted =
        own && (folder.has_common_file || is_part || is_one) && is_older(folder.listed, *own);
    note(is_deleted ? kObjects : kIsBehind, folder.absent);
  }

  const bool has_path_list_;
  const bool has_newer_path_list_;
  const bool is_view_older_;
  std::set<std::pair<uint64_t, uint64_t>>
      same_devices_;  // the lister's and this machine's, of one file system
  bool has_common_file_ = false;
  bool has_leavers_ = false;
  bool has_arrivals_ = false;
  FileList::Reader folders_;
  bool has_folder_;
  std::vector<Folder> open_{
      1};  // the first stands for no folder, and the rest are those around the last path
  ListCheck check_;
};

}  // namespace

ListCheck check_list(const Listing& list, const Listing& view, const std::function<Listing()>& walk) {
  Checker first(list, view, true);
  list.join(view, std::bind_front(&Checker::compare, &first));
  ListCheck check = first.finish();
  if (check.verdict == kObjects || (!first.has_leavers() && !first.has_arrivals())) return check;
  // What seems to have arrived may be a file that no walk here gives: a link, or one that its list of paths
  // lacks.
  Checker second(list, view, false);
  list.join(walk(), [&](const ListedFile* listed, const ListedFile* seen) {
    if (listed != nullptr || first.has_leavers()) second.compare(listed, seen);
  });
  return std::ranges::max(check, second.finish(), {}, &ListCheck::verdict);
}

Listing with_own_times(const Listing& list, const Listing& view) {
  return list.derive([&](const TakeFile& take) {
    list.join(view, [&](const ListedFile* listed, const ListedFile* seen) {
      if (listed == nullptr) return;
      ListedFile file = *listed;
      if (!is_s3_url(file.path)) {
        const std::optional<ListedFile> own =
            seen != nullptr && is_alike(file, *seen) ? *seen : look_up(file.path);
        if (own && is_alike(file, *own)) file.changed_ns = own->changed_ns;
      }
      take(file);
    });
  });
}

}  // namespace prefixsort
