#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/disk_call.h"
#include "base/file.h"

namespace prefixsort {

struct ListedFile {
  std::string path;  // a folder's ends in a slash
  uint64_t bytes = 0;
  uint64_t modified_ns = 0;  // of a file
  std::string etag;          // of an object
  // These differ between copies of a file, but nobody can put them back after an edit.
  uint64_t changed_ns = 0;
  uint64_t inode = 0;
  uint64_t device = 0;
  uint64_t position = 0;  // of a file in its listing; for a folder, its `mount_depth` if that is known
  // Only in lists of `--local` files: see file_identity.h.
  uint64_t place = 0;
  uint64_t ends = 0;
  uint64_t real_path = 0;
  bool is_arrival = false;

  auto operator<=>(const ListedFile&) const = default;
};

ListedFile listed_file(std::string path, const struct stat& status);

// How many slashes the path of the outermost folder has that is around this one, and on its device.
uint64_t mount_depth(const ListedFile& folder, Storage storage = Storage::kInput);

// A list that only grows, and moves to a nameless file once it is long. Reading is thread-safe.
class FileList {
 public:
  explicit FileList(Path scratch) : scratch_(std::move(scratch)) {}

  void append(const ListedFile& file);
  // The position that the next file will get.
  uint64_t end() const { return spilled_bytes_ + recent_.size(); }
  // Its stored form, in stretches of any size.
  std::string read_bytes(uint64_t position, size_t most_bytes) const;
  void append_bytes(std::string_view bytes);

  class Reader {
   public:
    Reader(const FileList& list, uint64_t begin, uint64_t end) : list_(&list), position_(begin), end_(end) {}
    bool next();
    const ListedFile& file() const { return file_; }

   private:
    const FileList* list_;
    uint64_t position_;  // of the first byte not yet in the buffer
    uint64_t end_;
    std::string buffer_;
    size_t used_bytes_ = 0;
    ListedFile file_;
  };

 private:
  Path scratch_;
  File spilled_;
  uint64_t spilled_bytes_ = 0;
  std::string recent_;
};

using TakeFile = std::function<void(const ListedFile&)>;

// Sorts any number of files in a few megabytes of memory.
class FileSort {
 public:
  using Order = bool (*)(const ListedFile&, const ListedFile&);
  static bool by_path(const ListedFile& left, const ListedFile& right) { return left.path < right.path; }

  FileSort(const Path& scratch, Order precedes) : precedes_(precedes), runs_(scratch) {}

  Order order() const { return precedes_; }
  void add(ListedFile file);
  void finish(const TakeFile& take);

 private:
  void write_run();

  Order precedes_;
  std::vector<ListedFile> batch_;
  size_t batch_bytes_ = 0;
  FileList runs_;
  std::vector<FileList::Reader> readers_;  // one a run
};

// Sorts one node's files by path. Of all the names of one file, it keeps the first.
class FileSorter {
 public:
  explicit FileSorter(const Path& scratch);

  void add(ListedFile file) { by_inode_.add(std::move(file)); }
  void finish(const TakeFile& take);

 private:
  FileSort by_inode_;
  FileSort by_path_;
};

}  // namespace prefixsort
