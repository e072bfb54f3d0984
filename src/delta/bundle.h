#pragma once

#include <map>

#include "format/key_file.h"

namespace prefixsort {

// A small key file in memory, with its model left out, so that many can share one copy.
struct Member {
  static Member of(std::string file);
  // Packs its keys again, without the model.
  void drop_model();

  std::string bytes;
  uint64_t model_offset = 0;
  std::shared_ptr<const KeyModel> model = KeyModel::none();
};

// A *bundle* holds several small deltas of one job, so that one write, one sync and one model serve them all.
// It is a key file with no keys and no metadata:
//
//   order   a record for each member
//   parts   one record with, for each member: its segment's id:8 | where the bundle's model goes:8, or 0
//
// The store links it under the name of each member, so the file system keeps it until the last has gone.
// This takes as many members as fit one, and returns their ids. Those that have a model must have the same.
std::vector<uint64_t> write_bundle(std::map<uint64_t, Member>& members, File out);

// The member with this id if the file is a bundle, and otherwise all of the file. Its end stays in memory.
// Throws kCorrupt.
constexpr uint64_t kHeldTailBytes = 4 << 10;
std::unique_ptr<Medium> open_member(File file, uint64_t id);
// Those of a bundle, or none.
std::vector<uint64_t> member_ids(File file);

// For a key file that is a stretch of something larger.
std::unique_ptr<Medium> medium_within(std::shared_ptr<const Medium> whole, Extent extent);
// For one in memory. The bytes must outlive it.
std::unique_ptr<Medium> medium_in(std::string& bytes);

}  // namespace prefixsort
