#pragma once

#include <map>

#include "input/line_reader.h"
#include "protocol/messages.pb.h"

// Lists of files by their digests. One entry may be a *sum*, which stands for any number of files: two sets
// of files are equal if their sums are.
namespace prefixsort {

using FileEntry = pb::InputFiles::File;

inline bool is_sum(const FileEntry& entry) { return entry.count() > 0; }
// Lists leave out files of no bytes, so that those may come and go.
inline bool is_void(const FileEntry& entry) { return entry.stored_bytes() == 0 && entry.text_bytes() == 0; }
bool has_sum(const pb::InputFiles& list);
uint64_t count_files(const pb::InputFiles& list);

class FileSum {
 public:
  explicit FileSum(const std::string& secret) : hash_(secret) {}

  // Of a whole file.
  void add(const PieceDigest& file);
  // A whole file, or another sum.
  void add(const FileEntry& entry);
  FileEntry entry() const;

 private:
  KeyedHash hash_;
  uint64_t count_ = 0;
  uint64_t stored_bytes_ = 0;
  uint64_t text_bytes_ = 0;
  Hash128 digest_ = 0;
};

FileEntry sum_of(const pb::InputFiles& list);

// What a reader has digested. With `sums`, its size does not grow with the number of whole files.
class DigestList {
 public:
  DigestList(const std::string& secret, bool sums);

  void add(const PieceDigest& piece);
  pb::FileDigests finish();

 private:
  std::optional<FileSum> sum_;
  pb::FileDigests digests_;
};

// Puts files together from the parts that several readers have digested.
class JoinedDigests {
 public:
  // `offset` is added to the parts' positions.
  void add(const pb::FileDigests& digests, uint64_t offset = 0);
  // By position, and without the sums.
  const std::map<uint64_t, FileEntry>& files() const { return files_; }
  void append_to(pb::InputFiles& list) const;
  // Whether these are exactly the list's files.
  bool equals(const pb::InputFiles& list) const;

 private:
  std::map<uint64_t, FileEntry> files_;
  std::vector<FileEntry> sums_;
};

}  // namespace prefixsort
