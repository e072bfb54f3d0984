#pragma once

#include <map>
#include <set>

#include "job/planning/file_owners.h"
#include "leader/planning/listing_witnesses.h"

namespace prefixsort {

// Fixes a job's input before any of it is sorted: has the nodes list the files, finds those that the base
// holds already, and stores that in the catalogue. A sort then reads exactly the rest, or fails the job.
class InputSurvey {
 public:
  explicit InputSurvey(RunningJob& job);

  // Adds to the job's input, or sets its failure.
  void advance();

 private:
  bool local() const { return record_.spec().input_kind() == pb::INPUT_LOCAL; }
  uint64_t most_files() const { return most_listed_files(record_.nodes(), job_.memory_bytes); }
  void fix_datasets();
  void ask(NodeId node);
  void take(NodeId node, const Reply& reply);
  void note_error(NodeId node, const Error& error);
  void check_matches();
  void renew_samples();
  bool start_second_looks();
  bool awaits_witnesses();
  bool has_owners();
  void compare(NodeId node, const pb::CompareListings& listings);
  bool start_digests();
  void digest(NodeId node, const pb::SortSplits& command);
  void digest_elsewhere(NodeId failed, const pb::SortSplits& command);
  void leave_hung_digests();
  bool awaits_listings();
  void start_lineage();
  void store();

  RunningJob& job_;
  const pb::JobRecord& record_ = job_.record;
  pb::JobInput& input_ = job_.input;
  std::optional<FileMatcher> matcher_;  // while the base's files may yet be found
  uint64_t generation_ = 1;
  std::set<NodeId> unlisted_;  // for shared files, any one of these will do
  std::set<NodeId> asked_;
  std::set<NodeId> compared_;
  Listings listed_;  // and not yet stored
  Listings fixed_;   // stored, and kept for their samples while other nodes have yet to list
  std::optional<std::map<NodeId, pb::CompareListings>> unconfirmed_;  // of `listed_`
  std::optional<ListingWitnesses> witnesses_;
  bool is_overruled_ = false;  // they have had the first listing dropped
  bool has_renewed_ = false;
  bool has_looked_again_ = false;  // at `listed_`
  bool guessed_ = false;
  std::set<NodeId> listing_;                                         // whose calls are open
  std::map<uint64_t, std::pair<NodeId, pb::SortSplits>> digesting_;  // the calls that are waited for
  uint64_t last_digest_ = 0;
};

}  // namespace prefixsort
