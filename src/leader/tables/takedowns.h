#pragma once

#include "leader/context.h"

namespace prefixsort {

// A *takedown* hides keys from every reader of a table's name until it is lifted. A submit also leaves them
// out, while a merge keeps them stored. A job's record names those that it left out, so readers of its
// version need only be told of the others.
//
// A view's takedown *reaches* each of its tables: the one record has an id among that table's takedowns too,
// and keeps it if the view is removed.

// Adds or lifts one, durably, and lists them all. Or stores a piece of one that is yet to be added, or stages
// one for a restore.
pb::TakedownList serve_takedown(LeaderContext& context, const pb::TakedownRequest& request,
                                const std::string& token_name);
// Answers a request with `since_job`: a takedown that was added since is listed as it then was, and one that
// was lifted since as it now is. Those that the token may not list are bare.
pb::TakedownList list_takedown_changes(const Records& records, const pb::TakedownRequest& request);
// Has the write that commits a restore put those in force that it has staged. Throws if they do not fit.
void add_restored_takedowns(LeaderContext& context, const pb::JobRecord& restore, const pb::Plan& plan,
                            Records::Change& change);
// Lets those in force on each view reach all of its tables. They fall short once a view has been made anew,
// and as release 0.8.0 stored them.
void extend_takedowns_to_tables(Records& records);
// Frees the keys and most prefixes of those that were lifted under a job which has ended since, and forgets
// the longest lifted once they take more than `most_bytes`.
void forget_lifted_takedowns(Records& records, uint64_t most_bytes);

// Frees the pieces of takedowns whose clients have gone, and what a restore has staged in vain.
class PieceSweeper {
 public:
  void sweep(Records& records, int64_t now_ms);

 private:
  struct Progress {
    size_t pieces = 0;
    int64_t at_ms = 0;
    uint64_t job = 0;
  };
  std::map<uint64_t, Progress> progress_;  // by request
};

// A lifted one loses them, unless they are short or a job needs them.
bool has_its_lists(const Records::Takedown& takedown);

// A view has its tables' too, with the table's position, counted from 1, in the upper half of each id.
Ids takedowns_in_force(const Records& records, const std::string& table);
// Those with such ids. Throws kConflict if one is not there, as after a view was replaced.
std::vector<const Records::Takedown*> find_takedowns(const Records& records, const std::string& table,
                                                     const Ids& ids);
// Those whose keys the job's version may still hold.
Ids takedowns_since(const Records& records, const pb::JobRecord& job);
// 0 for none.
uint64_t hash_of_takedowns_since(const Records& records, const pb::JobRecord& job);

}  // namespace prefixsort
