#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "catalog/config/cluster_file.h"
#include "catalog/stamp.h"
#include "net/network.h"

namespace prefixsort {

// The cluster's small durable map, and the election of the one node that may write it: the leader.
// etcd orders the writes. Each is also recorded on data disks before it is confirmed, so an etcd that
// has lost writes, or everything, is caught and put right before the next leader serves.
class Catalog {
 public:
  using Records = std::map<std::string, std::string>;
  // Records that outlast a restore of all data folders. See keepers/host_copy.h.
  struct Lasting {
    std::function<bool(std::string_view key)> has;
    // The changes that bring back what a restore has lost, given those of its state and of a later one.
    std::function<Records(Records now, Records later)> revive;
  };
  struct Options {
    std::function<std::shared_ptr<const ClusterFile>()> cluster;  // as it is now
    NodeId self = kNoNode;
    Path folder;             // for this node's records
    Meter* meter = nullptr;  // takes the bytes to and from etcd
    // Sends a request to another node's `serve_peer`, with a time limit. A poll, or one that is charged as
    // `repeated`, may be raced over two connections and arrive twice.
    std::function<void(NodeId, std::string, Charge, Network::Callback)> call_peer;
    Lasting lasting{};
  };
  struct Leader {
    NodeId node = kNoNode;
    uint64_t epoch = 0;  // a small number that rises with each new leader, even if etcd is lost
  };

  // One term as leader. Its lease is renewed in the background; destroying it resigns.
  class Term {
   public:
    virtual ~Term() = default;
    virtual uint64_t epoch() const = 0;
    // Everything ever confirmed, as of the election. Call once.
    virtual Records take_records() = 0;
    // Names the founding, for `join`, and the writes that it has gone on without, for `keep_if_given_up`.
    virtual std::string lineage() const { return {}; }
    // False for good once the lease may have run out.
    virtual bool holds() const = 0;
    // Makes it so at once, and stops renewing the lease. Never waits.
    virtual void end(std::string_view /*reason*/) const {}
    // A deposed leader may believe that for some seconds. This turns true, mostly at once, when no successor
    // can have taken office before the call. Only then may a request be answered from the records.
    virtual std::function<bool()> proof() const {
      return [this] { return holds(); };
    }
    // Whether the lease has gone unrenewed for over half of its time.
    virtual bool falters() const = 0;
    // Throws kDisk if a write of this size would take the disk space that removals need. Asks the keepers.
    virtual void require_room(uint64_t /*bytes*/) const {}
    // Writes all or nothing, values of any size; an empty value removes its key. Returns once that is
    // durable. If it throws kStale the outcome is unknown and the term is over: the next leader knows.
    // Returns the bytes exchanged with etcd, which it has also put on the meter.
    virtual uint64_t write(const Records& changes, Charge charge) = 0;
    // The same in a fraction of the time, for a stream of small writes that no job pays for. If every keeper
    // takes it, it does not wait for etcd, which follows a moment later. See
    // journal/writing-ahead-of-etcd.md.
    virtual void write_ahead_of_etcd(const Records& changes) { write(changes, {}); }
    // As `write`, for one that readers can see. If it `replaces` something that they may have cached, it
    // also waits until no node does so: see keepers/read_lease.h. Call `settle` once readers are shown the
    // new state.
    virtual uint64_t write_visible(const Records& changes, Charge charge, bool /*replaces*/) {
      return write(changes, charge);
    }
    virtual void settle() {}
    // Those that are news. A version is named by the end of the write that drops it, if not before.
    virtual OpenedVersions take_opened() { return {}; }
    // The state that readers are shown. Nothing if a write has gone unsettled for so long that keepers may
    // show it.
    virtual std::optional<Stamp> shown() const { return Stamp{epoch(), 0}; }
  };

  explicit Catalog(Options options);
  ~Catalog();

  // Who leads now, if anyone. Throws kUnreachable within a few seconds if etcd has no quorum.
  std::optional<Leader> leader();
  // Tries once to become leader. Returns null if another node leads or it is not yet safe.
  std::unique_ptr<Term> campaign();
  // Why the last campaign failed, if no leader has been seen since.
  std::optional<Error> obstacle() const;
  // A leader has called this node, so what kept it from leading is past.
  void forget_obstacle();
  // Reads this node's copy against its checksums, and returns its size. The leader replaces a damaged one.
  uint64_t scrub();
  // Call before serving a leader. Makes this node's folder part of its catalogue, or throws if the folder is
  // of another. It waits for the disk unless the node `has_joined`.
  void join(const std::string& lineage);
  bool has_joined(const std::string& lineage) const;
  bool has_joined_any() const;
  // Call before deleting files for a leader. If this disk has writes that were given up, it may have the only
  // trace of a confirmed commit, so all of its files are first linked into another folder.
  void keep_if_given_up(const std::string& lineage);
  // Answers another node's `call_peer`. Blocks on the disk, unless it `is_poll`. Thread-safe.
  std::string serve_peer(std::string_view request);
  static bool is_poll(std::string_view request);
  // For a `call_peer` of this size.
  static int64_t time_limit_ms(size_t bytes) {
    constexpr size_t kSlowestBytesPerMs = 50;
    return 10'000 + static_cast<int64_t>(bytes / kSlowestBytesPerMs);
  }
  // Keeps this keeper in touch with the others, and renews the read lease. Call it many times a second; it
  // never waits.
  void poll_keepers();
  // Whether this node's read lease shows that no visible write after this one has been confirmed. It keeps a
  // lease only while this is called now and then. Thread-safe, and never waits.
  bool is_current(Stamp stamp);
  // If the snapshot is empty or out of date, replaces it by this keeper's records with the wanted keys.
  void refresh(KeeperSnapshot& snapshot, const std::function<bool(std::string_view)>& wanted);
  // Throws kUnreachable unless the keepers say that it is what readers must see. They tell the leader that
  // the versions of these jobs are being read.
  void confirm(const KeeperSnapshot& snapshot, const std::set<Opening>& opened);
  // Asks each keeper, none of which waits for its disk. `on_answer` gets a keeper.Answer from each that
  // answers, on the network's thread. Thread-safe, and never waits.
  void ask_for_log_head(const std::function<void(NodeId, const std::string&)>& on_answer);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace prefixsort
