#pragma once

#include <condition_variable>
#include <deque>
#include <map>

#include "base/workers.h"
#include "exchange/owner/puller.h"
#include "exchange/owner/slice_channel.h"
#include "node/context.h"
#include "protocol/calls.h"

namespace prefixsort {

// One attempt's channel to its origins. It pays for each request as the node's puller sends it. One that is
// lost goes again from where its reply broke off, as far as the budget can pay, while the other origins go
// on.
class RemoteSlices : public SliceChannel, private Puller::Pull {
 public:
  static constexpr std::chrono::milliseconds kTick{50};

  // Shared by the channels that one thread takes answers from. It is under the puller's lock.
  struct Gathering {
    std::function<void()> wake;
    size_t answer_bytes = 0;
  };
  // These outlive the channel, which settles with them as it ends.
  struct Accounting {
    AttemptBudget& budget;
    pb::RangeOutcome& outcome;  // gets the origins whose connections failed, and the one that ended the pull
    size_t packet_bytes = 0;    // of the job, to price a reply that was lost
    bool patient = false;       // it waits for an origin until the leader says otherwise
    Puller::Update* update = nullptr;  // if the attempt is one
    bool follows_sources = false;
    Gathering* gathering = nullptr;  // if the attempt has no thread at first
  };

  // `opening` has the fields of the first request that are the same for all origins.
  // `copy_counter` pays for the steps that only copy keys: in a repair they are not replication.
  RemoteSlices(NodeContext& node, const Task& task, uint64_t job, Ids source_set, pb::SliceRequest opening,
               Accounting books, Counter copy_counter = Counter::kReplication);
  ~RemoteSlices() override;  // closes the sessions that are still open, and settles their calls

  void start(size_t position, pb::SliceRequest request, Counter counter) override;
  Answer next() override;
  void begin_merging() override;

  // These are for the thread that gathers. It must look once a tick, and when it is woken.
  std::deque<Answer> take_answers();
  void set_sources(Ids sources);  // positions change, and requests to any others are withdrawn
  bool needs_link() const { return needs_link_; }
  // `new_sources` says whether they have changed since. The pull ends if it still needs one that has gone.
  void end_gathering(std::function<std::optional<Ids>()> new_sources);

  // In a merge that sorts a range anew, the last sources are the base's, and each has an opening of its own.
  pb::SliceRequest& add_last_opening() { return last_openings_.emplace_back(opening_); }
  const pb::Change& removed() const { return removed_; }  // what the job's removals did to the slices

 private:
  struct Slice {
    uint64_t session = 0;
    uint64_t seen_bytes = 0;    // for sorting
    uint64_t unpaid_bytes = 0;  // at most, that were left for its keys to pay
    uint32_t turns = 0;
    uint32_t rounds = 0;
    bool open = false;  // its origin may have a session
    bool whole = false;
    bool finished = false;
    bool reopened = false;  // so its budget may have been spent before
    bool replaces = false;  // see AttemptBudget::Need
    bool fragile = false;   // its connection has broken, so packets come in pieces
  };
  // One request, until all of its reply is here.
  struct Turn {
    pb::SliceRequest request;    // without the opening, whose bounds may be long
    uint64_t opening_bytes = 0;  // while a call with it is under way
    bool copies = false;
    AttemptBudget::Need need;
    AttemptBudget::Ticket ticket;  // of its latest call
    unsigned resumptions = 0;      // of the task, when that went
    bool moving = false;           // it is open, and not on a dead link
    bool withdrawn = false;
    std::string packet;
    uint64_t left_bytes = 0;  // of that packet
    // The reply to the first call is counted at its worst if it was lost, until its size is known.
    uint64_t guessed_bytes = 0;
    unsigned failures = 0;  // since anything last came
    int64_t failing_since_ms = 0;
  };

  bool has_room() const override;
  Charge charge_of(uint64_t source) const override;
  bool pay(uint64_t source, const Puller::Way& way, pb::SliceCall& call) override;
  void settle(uint64_t source, const Puller::Result& result) override;
  bool gives_up(uint64_t source) override;

  bool local(uint64_t source) const { return origin_of(source) == node_.self.node; }
  void ask(uint64_t source) {
    node_.puller.ask(*this, source, origin_of(source), turns_.at(source).request.step());
  }
  size_t position_of(uint64_t source) const;
  void begin_turn(uint64_t source, pb::SliceRequest request, bool copies);
  void look();
  Answer pop_answer();
  const pb::SliceRequest& opening_of(uint64_t source) const;
  void open_anew(uint64_t source);
  void take_failure(uint64_t source, const Puller::Result& result);
  bool take_piece(uint64_t source, pb::SliceReply& piece);
  void note_removed(uint64_t source, const pb::SliceReply& reply);
  void stop(const Error& error);
  void close(uint64_t source);
  void find_funds(int64_t now_ms);
  void watch(int64_t now_ms);
  void let_others_pass();

  NodeContext& node_;
  const Task& task_;
  const uint64_t job_;
  const pb::SliceRequest opening_;
  std::vector<pb::SliceRequest> last_openings_;
  const uint64_t longest_reply_bytes_;
  const Counter copy_counter_;
  const bool patient_;
  Puller::Update* const update_;
  const bool follows_sources_;
  // Sessions of this job that the next call to their origin will close.
  const std::shared_ptr<PerJob<std::multimap<NodeId, uint64_t>>::Locked> unclosed_;

  // These are under the puller's lock.
  AttemptBudget& budget_;
  pb::RangeOutcome& outcome_;
  Ids source_set_;
  std::map<uint64_t, Slice> slices_;                 // by source, dropped ones included
  std::map<uint64_t, Turn> turns_;                   // likewise
  std::deque<std::pair<uint64_t, Answer>> answers_;  // with their sources
  Gathering alone_{[this] { changed_.notify_one(); }};
  Gathering* gathering_;
  bool has_dropped_ = false;
  size_t opening_bytes_ = 0;  // of all turns
  std::optional<Error> error_;
  bool unpaid_ = false;  // a request waits for money
  std::condition_variable changed_;

  // These are for the one thread that takes its answers.
  std::function<std::optional<Ids>()> new_sources_;
  bool needs_link_ = true;
  std::optional<Calls> funds_;  // while the leader has yet to answer
  NodeId funder_ = kNoNode;     // the leader that was asked
  int64_t starved_since_ms_ = 0;
  int64_t next_ask_ms_ = 0;
  unsigned failed_asks_ = 0;
  uint64_t seen_breaks_ = 0;
  int64_t sound_ms_ = INT64_MAX;  // when the network will count as sound again, which is worth one more ask
  int64_t watched_ms_ = 0;
  int64_t busy_ms_ = steady_ms();  // when it last had requests for more than a few origins
  int64_t answered_ms_ = busy_ms_;
  pb::Change removed_;
  std::optional<Workers::Waiting> waiting_;
  std::shared_ptr<void> core_;
};

}  // namespace prefixsort
