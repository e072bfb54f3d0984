#pragma once

#include <list>

#include "exchange/planning/plan.h"
#include "leader/records.h"

namespace prefixsort {

// Names these takedowns even after a catalogue that is restored has given their numbers out again.
uint64_t hash_of_takedowns(const Records& records, const std::string& table, const Ids& takedowns);

// Tells readers and nodes what takedowns hide. A long list takes a good part of a second to pack, so it is
// packed once for all who ask, and sent in pages.
class HiddenLists {
 public:
  // Beside the list that was packed last, it keeps others up to `most_bytes`.
  HiddenLists(const Records& records, uint64_t most_bytes) : records_(records), most_bytes_(most_bytes) {}

  // The keys within `bounds` if they are few, and otherwise the name of those within `shared_bounds`.
  pb::Hiding offer(const std::string& table, const Ids& takedowns, const Bounds& bounds,
                   const Bounds& shared_bounds) const;
  // A page with no checksum asks for patience, while other lists take up the room. Throws kConflict if a
  // takedown has lost its keys by being lifted, or is no longer the one that was meant.
  pb::HiddenPage read(const pb::ReadHidden& request, int64_t now_ms);

 private:
  struct Packed {
    std::string name;
    std::string bytes;
    uint64_t checksum = 0;
    int64_t packed_ms = 0;
    int64_t read_ms = 0;
  };

  pb::HiddenKeys collect(const std::string& table, const Ids& takedowns, const Bounds& bounds) const;
  void check_keys_are_kept(const pb::HiddenList& list) const;
  bool make_room(int64_t now_ms);

  const Records& records_;
  uint64_t most_bytes_;
  std::list<Packed> packed_;  // the oldest first
};

}  // namespace prefixsort
