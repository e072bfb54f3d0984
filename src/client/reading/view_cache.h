#pragma once

#include <map>
#include <mutex>

#include "base/workers.h"
#include "client/host_node.h"
#include "client/reading/hot_pages.h"
#include "client/reading/key_bounds.h"
#include "client/reading/taken_down.h"

namespace prefixsort {

// Some ranges of one version, and what to leave out of them.
struct SharedView {
  std::shared_ptr<const pb::TableView> head;        // for all but the ranges
  std::vector<const pb::RangeView*> ranges;         // in key order, without the empty ones
  std::vector<std::shared_ptr<const void>> owners;  // of those, unless the head is
  std::shared_ptr<const TakenDown> taken_down;
};

// The views that a node keeps for look-ups. A table's *outline* names its version, its takedowns, and a
// checksum for each *group* of 64 ranges. It may be used while the node's read lease covers it, and otherwise
// only by reads that began before it was asked for. Groups are fetched when first needed, and kept by their
// checksums. So a commit costs a node the outline and the groups that changed. Thread-safe.
class ViewCache {
 public:
  ViewCache(ClusterClient& client, const HostNode& host) : client_(client), host_(host) {}
  ~ViewCache();

  // A version that is only cached is cleared away a second after it is dropped. So the cache is for reads
  // that can begin again, on a thread that holds one of these.
  class Consent {
   public:
    Consent() { is_given_ = true; }
    Consent(const Consent&) = delete;
    Consent& operator=(const Consent&) = delete;
    ~Consent() { is_given_ = false; }
    static bool is_given() { return is_given_; }

   private:
    static inline thread_local bool is_given_ = false;
  };

  // Nothing if the table must be opened at the leader, as while a long list of takedowns is on its way.
  std::optional<SharedView> open(const std::string& name, const KeyBounds& bounds);
  HotPages& pages() { return pages_; }
  // Drops what has gone unused. Call it about once a second.
  void tidy();

 private:
  // Of an outline or a group.
  struct Ranges {
    explicit Ranges(pb::TableView fetched);

    pb::TableView view;
    KeyList splitters;
    uint64_t bytes;
  };
  struct Slot {
    std::timed_mutex fetching;
    std::shared_ptr<const Ranges> value;  // is set under both mutexes
    int64_t used_ms = 0;
  };
  struct Table : Slot {
    Stamp stamp;
    uint64_t ticket = 0;  // of the fetch that last confirmed it
    int64_t asked_ms = 0;
    bool is_refreshing = false;
    std::shared_ptr<const TakenDown> taken_down;  // null until it is that of the outline
  };

  void fetch_outline(const std::string& name, Table& table, uint64_t after_ticket);
  void refresh(const std::string& name, Table& table);
  std::shared_ptr<const Ranges> group(const pb::TableView& outline, uint32_t number);
  pb::TableView fetch_group(const pb::TableView& outline, uint32_t number);
  AskOptions ask_options();
  // These need `mutex_`.
  uint64_t outlines_bytes() const;
  uint64_t lists_bytes(
      const TakenDown* but = nullptr) const;  // of long lists of takedowns, which names share
  uint64_t tables_bytes() const { return outlines_bytes() + lists_bytes(); }
  void drop_groups(int64_t unused_ms);

  ClusterClient& client_;
  const HostNode& host_;
  const int64_t refresh_ms_ = silence_limit_ms(client_.node_count());  // copies move without a write
  HotPages pages_{host_.view_bytes / 4};
  std::mutex mutex_;      // never held across a call
  uint64_t tickets_ = 0;  // counts fetches as they begin
  std::map<std::string, std::shared_ptr<Table>> tables_;
  std::map<uint64_t, std::shared_ptr<Slot>> groups_;
  uint64_t groups_bytes_ = 0;
  int64_t lent_bytes_ = 0;
  std::atomic<bool> is_closing_ = false;
  Workers refreshing_{2};
};

}  // namespace prefixsort
