#pragma once

#include <map>

#include "leader/jobs/running_job.h"

namespace prefixsort {

// Proves the list of a job's shared files. Any machine's mount or cache may be stale, so each walks once.
//
// In a *round*, one of them makes a list, and those that have seen other files check it, as in
// input/listing/list_check.h. It is proved if none objects, and it has the agreement of two machines, and of
// more than are passed over. Otherwise a machine that differs makes the next round's list. One that stores
// no data, such as a drained one, may object too, but is in no count.
class SharedSurvey {
 public:
  SharedSurvey(RunningJob& job, pb::ListInput request);

  // Returns the list once it is proved. It may set the job's failure, or what its listing waits for.
  std::optional<pb::ListedInput> advance();

 private:
  // Stands for one machine.
  struct Witness {
    NodeId node = kNoNode;
    bool counts = false;
    std::optional<int64_t> asked_ms;    // while its call is open
    std::optional<int64_t> longest_ms;  // of the calls that it has answered
    unsigned calls = 0;
    unsigned lists = 0;                               // that it was asked to make
    std::optional<uint64_t> fingerprint;              // of its own walk
    std::optional<pb::ListedInput::Verdict> verdict;  // on this round's list
    uint64_t changes = 0;  // as in a listing, of the files as it has last seen them
    std::string differs_on;
    bool has_objected = false;  // in its latest check, so it cannot be passed over
    std::string error;          // why it cannot make a list
    bool has_failed = false;    // in this round
  };

  void choose_witnesses();
  bool may_object(NodeId node) const;
  ptrdiff_t count_machines() const;
  bool is_usable(NodeId node) const { return job_.world.up(node) && job_.world.nodes[node].can_list(); }
  bool is_awaited(const Witness& witness) const;
  bool can_ask(const Witness& witness) const;
  void start_round();
  void ask(Witness& witness, const pb::ListInput& list);
  void ask_witnesses();
  void take(Witness& witness, const pb::ListInput& asked, unsigned round, const Reply& reply);
  void note_time(Witness& witness, int64_t took_ms);
  void check_errors();
  std::optional<pb::ListedInput> judge();
  void end_round(const std::string& reason);
  void store_objections();

  RunningJob& job_;
  const pb::ListInput request_;
  std::map<uint32_t, Witness> witnesses_;  // by machine
  Witness* lister_ = nullptr;              // null between rounds
  std::optional<pb::ListedInput> list_;
  unsigned round_ = 0;
  int64_t next_round_ms_ = 0;
  int64_t usual_ms_ = 0;  // in which most machines have answered
  unsigned views_ = 0;
};

}  // namespace prefixsort
