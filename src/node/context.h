#pragma once

#include <atomic>

#include "base/clock.h"
#include "base/slots.h"
#include "base/spill_buffer.h"
#include "catalog/config/cluster_watch.h"
#include "delta/hash_keeper.h"
#include "delta/removals.h"
#include "exchange/origin/packed_run.h"
#include "exchange/owner/puller.h"
#include "exchange/owner/segment_writer.h"
#include "input/listing/file_history.h"
#include "input/listing/listing.h"
#include "node/accounts.h"
#include "node/limits.h"
#include "node/listing/list_store.h"
#include "node/origin/open_source.h"
#include "node/origin/write_back.h"
#include "node/owner/delta_groups.h"
#include "node/owner/rewrite_models.h"
#include "node/per_job.h"
#include "node/plans.h"
#include "node/serving/reply_room.h"
#include "node/store/store.h"
#include "node/tasks.h"
#include "node/uploads/abandoned_uploads.h"

namespace prefixsort {

// What a node keeps of a job's input files between its steps.
struct HeldInput {
  std::optional<Listing> view;                  // the shared files that this node has found by itself
  std::optional<Listing> all;                   // the list that it reads by
  std::optional<Listing> rest;                  // those of `all` that are not known
  std::map<uint64_t, pb::FileDigests> digests;  // by source
};

struct HeldRemovals {
  Slots turn{1, Rank::kRemovals};  // guards the lists, and can be waited for with a check
  std::shared_ptr<const Removals> lists;
};

struct PackedSource {
  std::shared_ptr<SliceTable> table;
  std::shared_ptr<const Plans::Loaded> plan;  // by which that is cut, once the sort has one
};

// What all of a node's services share.
struct NodeContext {
  NodeContext(const ClusterFile& file, NodeId id);

  std::shared_ptr<const Plans::Loaded> plan(uint64_t job, uint64_t plan_epoch) {
    return plans.get(job, plan_epoch, cluster.get()->nodes.size());
  }

  // For a key file that will be synced, and not read soon.
  File create_cold(const Draft& draft) const { return create_cold(draft.path()); }
  File create_cold(const Path& path) const {
    return File::create(path).bypassing_cache(limits.may_bypass_cache && store.is_cache_crowded());
  }

  // The leader has taken more than the spill buffers had, so the sort's memory should lie idle when it can.
  bool is_overdrawn() const { return buffers.free_bytes < -(1 << 20); }

  pb::Receipt receipt(const pb::FileName& file) const;

  ClusterWatch cluster;
  const Peer self;
  const std::string name;
  const Limits limits;
  Store store;
  AbandonedUploads abandoned_uploads;
  SortMemory sort_memory{limits.sort_bytes, std::min(limits.ranges_at_once, limits.threads + 2)};
  RewriteModels rewrite_models{store, sort_memory, limits.training_bytes};
  SpillBudget buffers;
  LongKeyTurns long_key_turns{limits.long_key_bytes};
  ReplyRoom reply_room{limits.replies_bytes};
  Network network;
  Puller puller{network, self.node, limits.open_calls, limits.packet_bytes / 2, limits.threads};
  // More ranges than that would only push each other out of the cache.
  Slots merge_turns{std::min(limits.threads + 1, limits.ranges_at_once), Rank::kMergeTurn};
  // For backups and restores. A chain is fetched before its turn, so a mount that hangs holds none.
  Slots chain_turns{static_cast<unsigned>(std::max<uint64_t>(1, cluster.get()->memory_bytes / (96 << 20))),
                    Rank::kLoan};
  Tasks tasks;
  DeltaGroups delta_groups;
  WriteBack write_back;
  Commander commander = kNoNode;
  Plans plans{network, self.node, commander, [this] { open_sources.wake(); }};
  OpenSources open_sources{store, plans};
  Accounts accounts{network, self, cluster.get()->nodes[self.node].dir / "counts"};
  FileHistories file_histories{cluster.get()->nodes[self.node].dir / "digests"};
  ListStore lists{cluster.get()->nodes[self.node].dir / "lists"};
  HashKeeper kept_hashes{{cluster.get()->nodes[self.node].dir / "hashes", buffers,
                          [this](const Path& path) { return create_cold(path); }}};
  PerJob<HeldRemovals> removals;
  PerJob<std::multimap<NodeId, uint64_t>> unclosed_sessions;  // by origin: see RemoteSlices::close
  PerJob<HeldInput> input_files;
  PerJob<std::map<uint64_t, PackedSource>> slice_tables;  // by source

  std::atomic<uint64_t> sessions = 0;  // that this node has opened, as an owner
  // For heartbeats.
  std::atomic<uint64_t> input_bytes = 0;
  std::atomic<NodeId> waiting_on = kNoNode;
  std::atomic<uint32_t> waiting_ranges = 0;
  std::atomic<NodeId> cut_from = kNoNode;
};

}  // namespace prefixsort
