#pragma once

#include <functional>
#include <memory>

#include "catalog/config/cluster_file.h"
#include "job/planning/sizing.h"
#include "net/network.h"

namespace prefixsort {

// All that the leader can reach, but for the catalogue: a clock, the other nodes, and the node that it runs
// in. A simulation supplies its own, so nothing in this folder but `Leader` may use the real ones.
class LeaderEnv {
 public:
  virtual ~LeaderEnv() = default;

  // As in base/clock.h. Thread-safe.
  virtual int64_t steady_ms() const = 0;
  virtual int64_t unix_ms() const = 0;

  // As in Network.
  virtual void call(NodeId node, std::string request, CallOptions options, Network::Callback done) = 0;
  virtual void disconnect(NodeId node) = 0;
  virtual int64_t unreached_ms(NodeId /*node*/) const { return 0; }
  virtual Meter& meter() = 0;

  virtual void share_plan(uint64_t job, uint64_t epoch, const std::string& plan) = 0;
  // The latest that this node has for the job, with its epoch. That is 0 if it has none.
  virtual std::pair<uint64_t, std::string> held_plan(uint64_t job) = 0;

  // The leader holds so much now, which its node must do without.
  virtual void take_memory(uint64_t bytes) = 0;

  // The answer to a heartbeat names the nodes that have long been away, so that a successor need not wait for
  // them. It is read on any thread.
  virtual void set_heartbeat_answer(std::string /*id_set*/) {}
  virtual std::string heartbeat_answer() const { return {}; }
  virtual void write_log(std::string_view event, std::string_view message) = 0;
  template <typename... Args>
  void log(std::string_view event, fmt::format_string<Args...> format, Args&&... args) {
    write_log(event, fmt::format(format, std::forward<Args>(args)...));
  }

  NodeId self = kNoNode;
  NodeId silent_leader = kNoNode;              // the last one, if it has not been heard from for seconds
  std::vector<uint64_t> long_absent;           // as the last leader said, ascending
  std::shared_ptr<const ClusterFile> cluster;  // replaced only between two steps of the leader
  std::string catalog_lineage;                 // see Catalog::Term::lineage
  size_t wanted_copies = 2;  // of every table and dataset. Only the simulation asks for more so far
  // Tests also cut ranges that the planner never would.
  std::function<decltype(make_plan)> planner = make_plan;
};

}  // namespace prefixsort
