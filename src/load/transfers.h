#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <optional>

#include "base/node_id.h"
#include "protocol/timing.h"

namespace prefixsort {

// The latest transfers of one upload. Each is judged by the others, because no fixed limit can tell one slow
// node from links that are all thin. Thread-safe.
class Transfers {
 public:
  struct Transfer {
    NodeId from = kNoNode;  // or the uploader
    NodeId to = kNoNode;
    uint64_t bytes = 0;
    int64_t began_ms = 0;
    int64_t patience_ms = 0;  // with a page or a sync, and beyond what the others take
    std::optional<int64_t> ended_ms;
    bool arrived = false;
  };

  // Later tries at a chunk double their patience, so that one succeeds even if there is no better way.
  std::shared_ptr<Transfer> begin(NodeId from, NodeId to, uint64_t bytes, int doublings, int64_t now_ms);
  void end(Transfer& transfer, bool arrived, int64_t now_ms);
  // Whether most of those that took other ways were several times as quick, and quicker by its patience.
  bool is_outrun(const Transfer& transfer, int64_t now_ms) const;
  // Of one that has just arrived: for how long its target should get no more, if it lagged far behind them.
  int64_t rest_ms(const Transfer& transfer, int64_t now_ms) const;
  // Of one that has ended: whether its sender has fared worse with other nodes than its target has.
  bool is_sender_at_fault(const Transfer& copy) const;

 private:
  int count_quicker(const Transfer& transfer, int64_t quick_ms, int64_t now_ms) const;

  mutable std::mutex mutex_;
  std::deque<std::shared_ptr<Transfer>> latest_;
  int64_t patience_ms_ = kStallMs;
};

}  // namespace prefixsort
