#pragma once

#include <limits>
#include <map>
#include <mutex>

#include "client/cluster_client.h"
#include "client/reading/key_bounds.h"
#include "client/reading/read_models.h"
#include "client/reading/takedown_watch.h"
#include "client/reading/view_cache.h"

namespace prefixsort {

// The keys at some ordinals of one range. `range` is a position among the ranges that were opened.
struct OrdinalSpan {
  size_t range = 0;
  uint64_t begin = 0;
  uint64_t end = 0;
};

// What a read is about to do. Whoever watches it may throw, to end it, and may be called from several
// threads.
enum class ReadStep : uint8_t { kGoOn, kAwaitRebuild, kAwaitLostRange };
using ReadWatcher = std::function<void(ReadStep)>;

// The version that a read had opened has been cleared away. The table may well exist, so the read can begin
// again, unless it has given out keys.
struct Outlived : Error {
  explicit Outlived(const std::string& message) : Error(Fault::kFailed, message) {}
};

// One version of a table, which stays readable while this lives, even if the table is replaced or
// removed. Thread-safe.
class OpenTable {
 public:
  // Opens the ranges that overlap the bounds and have the part. Without bounds, it also lists the spread
  // copy. If only keys will be read, the summary may lack how safe they are, and no leader is needed.
  // Only a TableSet can read a view of several tables. It opens each at the `version` that the view names.
  enum class Purpose : uint8_t { kInspect, kRead, kReadTableOrView, kCompare };
  OpenTable(ClusterClient& client, const std::string& name,
            const std::optional<KeyBounds>& bounds = KeyBounds{}, std::optional<uint64_t> part = std::nullopt,
            ReadWatcher watcher = {}, Purpose purpose = Purpose::kRead,
            const pb::Table::Version* version = nullptr);
  // Some ranges of a version that another client has opened.
  OpenTable(ClusterClient& client, pb::TableView view, ReadWatcher watcher = {});

  ClusterClient& client() const { return client_; }
  const pb::TableSummary& summary() const { return view_.head->summary(); }
  const pb::Layout& layout() const { return view_.head->layout(); }
  const auto& spread_copy() const { return view_.head->spread_copy(); }
  const auto& tables() const { return view_.head->tables(); }      // if it is a view of them
  const auto& versions() const { return view_.head->versions(); }  // of those; empty for one that is missing
  const std::string& splitters() const { return view_.head->splitters(); }  // only for kCompare
  // As of its opening.
  const HiddenKeys& taken_down() const { return view_.taken_down->keys; }
  // For those that come later. Null if another client has opened it. It may outlive the table.
  const std::shared_ptr<TakedownWatch>& takedown_watch() const { return takedown_watch_; }
  const pb::Hiding& taken_down_message() const { return view_.taken_down->message; }
  const pb::Hiding& taken_down_offer() const { return view_.head->taken_down(); }  // only names a long list
  size_t ranges() const { return view_.ranges.size(); }
  const pb::RangeView& range(size_t range) const;  // stays valid, but `locate` may replace it
  OrdinalSpan whole(size_t range) const;
  std::vector<OrdinalSpan> everything() const;
  std::string describe(size_t range) const;  // "parts 3 to 5 of table urls"

  // Tells the watcher, before each short wait for the range. `needs_segment` if its spread copy will not do.
  void note_step(size_t range, bool needs_segment = false) const;

  // Asks the leader where the range is now. False if no leader answers at once. Throws Outlived.
  bool locate(size_t range);
  // Asks where its spread copy is. Throws if no leader or keeper answers at once, or if that copy cannot be
  // read.
  pb::SpreadView locate_spread(size_t range, const std::function<void()>& check);

  // How long a reader has had to wait for this node, for each byte: the shorter of the last two times, since
  // a node that seems slow is not asked again. 0 until it has been tried twice, unless it has failed.
  static constexpr double kNoAnswer = std::numeric_limits<double>::max();
  double delay_of(NodeId node) const;
  void record_delay(NodeId node, double ms_per_byte);

  // Null unless its view is cached.
  HotPages* hot_pages() const { return pins_.empty() ? &client_.views()->pages() : nullptr; }
  ReadModels& models() { return models_; }

  // Held while a range is read only to find its parts, so that a listing takes the memory of one read.
  std::mutex& cutting() { return cutting_; }

 private:
  // Tells the leader when the read has ended, or a busy table would keep every version that was read lately.
  struct Reader {
    explicit Reader(ClusterClient& cluster) : client(cluster) {}
    Reader(const Reader&) = delete;
    Reader& operator=(const Reader&) = delete;
    ~Reader();

    ClusterClient& client;
    uint64_t id = 0;  // until it has asked the leader
  };

  void take_view(pb::TableView view, const AskOptions& options);

  ClusterClient& client_;
  ReadWatcher watcher_;
  ReadModels models_{client_.read_budget().models};
  mutable std::mutex mutex_;
  std::mutex cutting_;
  SharedView view_;
  struct Delay {
    double last = 0;
    double lasting = 0;
  };
  std::map<NodeId, Delay> delays_;
  std::shared_ptr<TakedownWatch> takedown_watch_;
  Reader reader_{client_};
  std::vector<Pin> pins_;  // of its version, or of those that a view names
};

}  // namespace prefixsort
