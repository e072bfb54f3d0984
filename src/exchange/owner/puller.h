#pragma once

#include <list>
#include <map>
#include <mutex>
#include <set>

#include "exchange/owner/attempt_budget.h"
#include "exchange/owner/window_size.h"
#include "net/network.h"

namespace prefixsort {

// Makes all of a node's calls for slices, over all its ranges. Thread-safe, and must outlive its calls.
//
// - One window limits the bytes that it has asked for. Left to TCP, a dozen origins answer at once, overflow
//   the queue in front of the link, and a third of all bytes is sent twice.
// - The oldest range goes first, and later ones fill what it leaves. So a range that waits costs the
//   link nothing. Jobs take turns, so a small one does not wait for a large one's ranges.
// - Calls are spread over the origins, but one that answers quickly is asked again.
// - An origin that is late gets no further call until it has answered, and one that fails gets a rest. But a
//   slice's first call may only be waiting for the sort, so it holds up no slice that has begun.
// - Small requests to one origin share a call, whichever ranges they are for. An update's requests are all
//   small, so they wait for those of the other updates while these keep the cores busy.
class Puller {
 public:
  // How a request is about to travel.
  struct Way {
    bool relayed = false;
    bool may_heal = false;  // the link that it goes round has not been dead for long
    bool rides = false;     // behind another request, so the origin may leave it unanswered
    size_t expected_bytes = 0;
    size_t most_bytes = 0;
  };
  // With neither a reply nor an error, the origin has left it for later.
  struct Result {
    pb::SliceReply* reply = nullptr;
    std::optional<Error> error;
    Outage outage = Outage::kNone;
    bool answered = false;  // by the origin, if only with an error
    bool lost = false;      // the request has left, and a reply may have too
    bool fenced = false;
    uint64_t wire_bytes = 0;
  };

  // One attempt's requests, at most one for each source at a time. The puller's mutex is held in all of
  // these.
  class Pull {
   public:
    virtual ~Pull() = default;
    virtual bool has_room() const = 0;  // for more replies
    virtual Charge charge_of(uint64_t source) const = 0;
    // Pays for the request and adds it to the call, unless it must wait.
    virtual bool pay(uint64_t source, const Way& way, pb::SliceCall& call) = 0;
    virtual void settle(uint64_t source, const Result& result) = 0;
    // The request's link is dead, but another way is open. Whether to settle it as lost.
    virtual bool gives_up(uint64_t source) = 0;

   private:
    friend class Puller;
    uint64_t job_ = 0;
    std::map<std::pair<uint64_t, uint64_t>, int> queue_;  // the kinds, by the origin's place and the source
    int64_t held_until_ms_ = 0;                           // before that, its requests go only with others
  };

  // An update of a range, which by turns computes and waits for replies. At first it computes.
  class Update {
   public:
    explicit Update(Puller& puller);
    Update(const Update&) = delete;
    Update& operator=(const Update&) = delete;
    ~Update();

    // These need the lock.
    void compute();
    void hold_back(Pull& pull) const;  // the requests that it makes while it computes
    void wait();

   private:
    Puller& puller_;
    bool computes_ = false;
  };
  static constexpr int64_t kMostHeldMs = 4 * WindowSize::kLateMs;

  Puller(Network& network, NodeId self, size_t most_calls, size_t credit_bytes, unsigned cores)
      : network_(network), self_(self), most_calls_(most_calls), credit_bytes_(credit_bytes), cores_(cores) {}

  std::unique_lock<std::mutex> lock() { return std::unique_lock(mutex_); }
  bool links_are_busy();
  // An update has yet to start, and the others' requests should wait for it, as long as the token lives.
  std::shared_ptr<void> expect(const void* update);

  // These need the lock.
  void join(Pull& pull, uint64_t job = 0, const void* update = nullptr);
  void leave(Pull& pull);                                          // its open requests are settled as lost
  void withdraw(Pull& pull, uint64_t source, NodeId origin);       // likewise, for one request
  void ask(Pull& pull, uint64_t source, NodeId origin, int kind);  // the kind is as for WindowSize
  // Starts what there is room for. Call it now and then while waiting, since calls become late with time.
  void pump();
  bool has_room() const;
  bool is_late(NodeId origin) const { return origin < origins_.size() && origins_[origin].late_calls > 0; }
  size_t smooth_bytes() const { return window_.smooth_bytes(credit_bytes_); }
  static bool is_held(const Pull& pull, int64_t now_ms) { return now_ms < pull.held_until_ms_; }

 private:
  struct Origin {
    unsigned prompt_calls = 0;
    unsigned late_calls = 0;     // direct ones
    unsigned late_openings = 0;  // of those
    bool detoured = false;       // at the last look, there was a way round those
    unsigned failures = 0;
    int64_t due_ms = 0;
    int64_t relayed_since_ms = 0;

    bool is_late_for(int kind) const {
      return late_calls > (kind == pb::SliceRequest::HEADS ? 0 : late_openings);
    }
  };
  struct Call {
    struct Part {
      Pull* pull;  // null once it is settled
      uint64_t source;
      int kind;
      size_t request_bytes;
    };
    NodeId origin = kNoNode;
    NodeId relay = kNoNode;
    int64_t started_ms = 0;
    double expected_bytes = 0;
    bool prompt = false;  // so it takes room in the window
    bool late = false;
    std::vector<Part> parts;

    bool is_opening() const { return parts.front().kind == pb::SliceRequest::HEADS; }
  };
  using Calls = std::list<Call>;

  uint64_t place_of(NodeId origin) const;  // ends in the origin
  void settle_as_lost(const Pull& pull, std::optional<uint64_t> source);
  void renew_holds();
  void mark_late(int64_t now_ms);
  void free_room(Call& call);
  void ask_again(NodeId origin, int64_t now_ms);
  bool start_next(int64_t now_ms);
  bool start(Pull& first, uint64_t source, NodeId origin, int64_t now_ms);
  void finish(Calls::iterator call, const Reply& reply);

  Network& network_;
  const NodeId self_;
  const size_t most_calls_;
  const size_t credit_bytes_;  // of a call's reply, but for its last packet
  const unsigned cores_;
  std::mutex mutex_;
  unsigned computing_ = 0;  // updates
  std::set<const void*> expected_;
  std::list<Pull*> pulls_;       // each job's oldest first
  std::vector<Origin> origins_;  // by node
  Calls calls_;
  size_t prompt_calls_ = 0;
  double expected_bytes_ = 0;  // of those
  int64_t marked_ms_ = 0;
  NodeId last_origin_ = kNoNode;  // to answer
  WindowSize window_;
};

}  // namespace prefixsort
