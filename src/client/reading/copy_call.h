#pragma once

#include <set>

#include "client/reading/open_table.h"
#include "net/direct_lines.h"

namespace prefixsort {

// A read that any copy of a range may answer. It goes to the quickest copy known,
// and to another as well if that one is slow or fails. If none is left, it waits for a rebuilt one.
// Inside a node, a look-up reads that node's own copy, or else asks either holder on a direct line.
class CopyCall {
 public:
  static constexpr int64_t kLeastHedgeMs = 50;
  static constexpr int64_t kMostHedgeMs = 2'000;

  // Sends the request at once. If `only_holder` is a node, no other is asked, and its failure is final.
  CopyCall(OpenTable& table, size_t range, pb::Request request, NodeId only_holder = kNoNode);

  using Accept = std::function<void(std::string& reply)>;  // may take the bytes
  // Starts the clocks: time that the caller spent elsewhere is not held against a node.
  void start_waiting(int64_t hedge_ms = kLeastHedgeMs);
  // Hands replies to `accept` until it takes one without throwing. False if none came within about
  // `wait_ms`. With 0 it waits for no leader that is known to be late. Throws when there is no hope left.
  bool poll(const Accept& accept, int64_t wait_ms = kLeastHedgeMs);
  // Whether the range may have a spread copy, and every holder has failed or is overdue.
  bool wants_spread_copy() const;
  // The spread copy was quicker, so the next call to these holders will be overdue from the start.
  void concede();

 private:
  void ask(NodeId holder);
  bool ask_another();
  NodeId choose_for_lookup();
  std::optional<Calls::Finished> next_within(int64_t wait_ms);
  bool take(Calls::Finished& finished, const Accept& accept);
  void take_clock(NodeId holder, std::string& reply) const;
  void note_failure(NodeId holder, const Error& error);
  void look_for_copies(bool may_wait);

  OpenTable& table_;
  size_t range_;
  pb::Request request_;
  NodeId only_holder_;
  std::optional<Calls> calls_;
  std::optional<DirectCalls> direct_;  // in their place
  std::optional<std::string> own_answer_;
  int64_t made_us_ = 0;                 // if replies carry their holders' clocks
  std::map<NodeId, int64_t> asked_ms_;  // the calls in flight, and since when they are waited for
  std::set<NodeId> failed_;             // since the range was last located
  bool has_run_out_ = false;            // of holders to ask
  int64_t started_ms_ = 0;
  int64_t next_try_ms_ = 0;
  int64_t overdue_ms_ = 0;
  int64_t last_rebuilding_ms_ = 0;
  int64_t last_readable_ms_ = 0;
  std::string trouble_ = "no copy answers";
};

}  // namespace prefixsort
