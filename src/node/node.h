#pragma once

#include "base/workers.h"
#include "node/command_log.h"
#include "node/config_sync.h"
#include "node/membership.h"
#include "node/origin/slice_server.h"
#include "node/owner/gatherer.h"
#include "node/serving/exporter.h"
#include "node/serving/lookup_service.h"
#include "node/token_gate.h"
#include "node/uploads/backlog.h"
#include "node/uploads/loader_witness.h"
#include "node/uploads/upload_watch.h"
#include "protocol/bundles.h"

namespace prefixsort {

// The server process: routes each request to its service, on the threads meant for it.
// It has no orderly shutdown, because it must be safe to kill at any moment anyway.
class Node {
 public:
  Node(AgreedConfig& agreed, const ClusterFile& cluster, NodeId id);
  [[noreturn]] void run();
  // If this node leads, lets another take over. Call it only before the process ends.
  void hand_over() { membership_.hand_over(); }
  HostNode host() { return lookups_.host(); }
  Peer self() const { return context_.self; }
  std::shared_ptr<const ClusterFile> cluster() const { return context_.cluster.get(); }

 private:
  using Call = std::shared_ptr<Incoming>;
  void check_kept_hashes();
  void end_job(uint64_t job, bool committed);
  pb::Inventory take_inventory(const pb::GetInventory& request, NodeId leader);
  pb::AuditReply audit(uint64_t job, const pb::Audit& request);
  void give_back_memory();
  void receive(const Call& call);
  void serve(Call call, const std::shared_ptr<pb::Request>& request);
  void pass_to_leader(const Call& call, const std::shared_ptr<pb::Request>& request);
  void deliver_and_check_clock(const Call& call, pb::Request request);
  void serve_bundle(const Call& call, const pb::Request& request);
  void start_attempt(const Call& call, const std::shared_ptr<const pb::Request>& request);
  void answer_inventory(const Call& call, const pb::GetInventory& request);
  void check_epoch(uint64_t epoch, NodeId sender);
  void note_backlog(const Call& call, const pb::Request& request, bool may_refuse);
  void serve_slices(const Call& call, const std::shared_ptr<const pb::Request>& request, int64_t arrived_ms);
  void sort(const Call& call, const pb::SortSplits& command, const std::shared_ptr<Task>& task);
  // Each has a file in routes/, and returns false for a request of another kind.
  bool route_peer_request(const Call& call, const std::shared_ptr<const pb::Request>& request);
  bool route_command(const Call& call, const std::shared_ptr<const pb::Request>& request);
  bool route_file_command(const Call& call, const std::shared_ptr<const pb::Request>& request);
  bool route_attempt_command(const Call& call, const std::shared_ptr<const pb::Request>& request);
  bool route_client_request(const Call& call, const std::shared_ptr<const pb::Request>& request);
  template <typename Work>
  void answer(const Call& call, const Work& work) {
    answer_or_refuse(*call, work, error_prefix_);
  }

  // Work that sends to a `target` leaves a worker for other machines, in case that one hangs.
  template <typename Work>
  void answer_on(Workers& workers, const Call& call, Work work, bool is_repair = false,
                 NodeId target = kNoNode) {
    const auto cluster = context_.cluster.get();
    workers.post([this, call, work = std::move(work)] { answer(call, work); },
                 is_repair ? Workers::Urgency::kUrgent : Workers::Urgency::kOrdinary,
                 target < cluster->nodes.size() ? cluster->nodes[target].machine : "");
  }

  NodeContext context_;
  const std::string error_prefix_ = context_.name + ": ";
  Catalog catalog_;
  ConfigSync config_sync_;
  Membership membership_{context_, catalog_, config_sync_};
  SliceServer slices_{context_};
  CommandLog orders_{context_.self};
  Bundles bundles_;
  UploadWatch uploads_{context_};
  LoaderWitness loaders_;
  Backlog backlog_{context_.name};
  Exporter exporter_{context_};
  LookupService lookups_{context_, catalog_, [this] { return membership_.leader(); }};
  TokenGate gate_;
  uint64_t epoch_ = 0;                     // only the network's thread uses it
  std::atomic<int64_t> job_ended_ms_ = 0;  // until its memory has been given back
  int64_t next_hashes_check_ms_ = 0;

  // Work waits only for pools further down this list, on any node, so the pools cannot deadlock. Two also
  // wait for their own pool on other nodes, along a tree and with a timeout. base/wait_order.h puts locks and
  // loans into the same order, and asserts it.
  // Any node can own a range, but only this one can serve its slices, so serving gets the cores first.
  Workers ranges_{context_.limits.ranges_at_once, kJobNiceness + 10};
  Gatherer gatherer_{context_, ranges_};
  Workers restoring_{export_slots(*context_.cluster.get()) + 1, kJobNiceness + 10};  // its mount may hang
  Workers copies_{context_.limits.ranges_at_once, kJobNiceness};
  Workers repairs_{context_.limits.ranges_at_once, kJobNiceness};  // may take hours, which no commit can wait
  Workers sampling_{kJobsAtOnce + 1, kJobNiceness};                // waits for its children's samples
  Workers listing_{kJobsAtOnce + 1, kJobNiceness};
  Workers training_{1, kJobNiceness};
  Workers serving_{context_.limits.serving_threads, kJobNiceness, Rank::kServing};
  Workers syncing_{3, 0, Rank::kSyncing};  // needs the plan to unpack a recovery file
  Workers files_{context_.limits.serving_threads, 0, Rank::kFiles};
  Workers planning_{kJobsAtOnce};  // waits for its parent's plan
  Workers records_{1};
  Workers configuring_{1};
  Workers clock_checks_{1};
  Workers small_sorting_{1, kJobNiceness};
  Workers sorting_{1, kJobNiceness};  // ends first, since the end of a sort posts work to the others
};

}  // namespace prefixsort
