#pragma once

#include "format/legacy/landmarks.h"
#include "format/record_file.h"

namespace prefixsort {

struct TightModel;

// The blocks of a key file of version 1 to 4, where each has a slot.
struct KeyFile::Slotted {
  using Slot = RecordFile::Slot;

  bool has_signposts() const;
  // A file that has none gets an empty set.
  const Signposts& signposts();
  bool is_tight() const;
  std::shared_ptr<const TightModel> model() const;
  Slot slot(uint64_t block) const;
  std::string first_key(const Slot& slot) const;
  std::string_view checked(std::string_view stored, const Slot& place, uint64_t block) const;
  // These put it into `buffer` from `at` on.
  std::string_view stored_block(uint64_t block, std::string& buffer, size_t at) const;
  std::string_view ordinary_block(uint64_t block, std::string& buffer, size_t at) const;

  const RecordFile& file;
  Landmarks landmarks;
  std::mutex signposts_mutex;
  std::optional<Signposts> loaded_signposts;
  File direct;  // the same file, if its signposts ask for it
};

}  // namespace prefixsort
