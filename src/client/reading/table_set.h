#pragma once

#include <list>

#include "client/reading/table_cursor.h"
#include "client/reading/table_seeker.h"

namespace prefixsort {

// What a name stands for in a read: one version of a table, or one of each of a view's tables. Thread-safe.
class TableSet {
 public:
  struct Member {
    template <typename... Arguments>
    explicit Member(Arguments&&... arguments) : table(std::forward<Arguments>(arguments)...) {}

    OpenTable table;
    TableSeeker seeker{table};
  };
  struct Options {
    KeyBounds bounds{};
    std::optional<uint64_t> part{};
    ReadWatcher watcher{};
    // Is called with each table's name, and may throw to refuse the read.
    std::function<void(const std::string&)> permit = [](const std::string&) {};
  };
  TableSet(ClusterClient& client, const std::string& name, const Options& options);
  // As another client has opened it. `tables` is empty unless it is a view.
  TableSet(ClusterClient& client, const pb::TableView& head,
           const google::protobuf::RepeatedPtrField<pb::TableView>& tables);

  bool is_view() const { return !tables_.empty(); }
  // The table, or else the view's name and all that it hides.
  OpenTable& head() { return head_.table; }
  const std::vector<Member*>& members() const { return members_; }
  // A view's has the sums of its tables, and names their versions by a hash in place of a job.
  const pb::TableSummary& summary() const { return sums_ ? *sums_ : head_.table.summary(); }

  // As TableSeeker's, by the table that gets least far.
  std::optional<std::string> step(const std::string& key, int64_t keys);

  TakedownWatches takedown_watches() const;
  // Whether any of its keys has been taken down since it was opened. It must have been opened at the leader.
  bool has_newly_hidden_keys();

  // The keys within some bounds, each as often as the table that has it most. Entries carry no LCPs.
  class Cursor {
   public:
    Cursor(TableSet& set, const KeyBounds& bounds);

    bool next();
    const Entry& entry() const { return entry_; }
    // At the end, the sum of all that the tables have stored there.
    Totals stored() const;

   private:
    struct Source : TableCursor {
      using TableCursor::TableCursor;
      size_t paid_bytes = 0;
    };

    MergeShare memory_;  // for long keys, beyond the memory of one read
    std::list<Source> all_;
    std::vector<Source*> left_;  // that have not ended; those at the entry come first
    size_t at_entry_ = 0;
    std::optional<HiddenKeyMatcher> hidden_;
    Entry entry_;
  };

 private:
  static Member open_head(ClusterClient& client, const std::string& name, const Options& options);
  void open_tables(const Options& options);
  void add_up();
  bool has_keys_hidden_by(TakedownWatch& watch);
  bool has_any_of(const HiddenKeys& hidden, const HiddenKeys& known);

  KeyBounds opened_;
  Member head_;
  std::list<Member> tables_;
  std::vector<Member*> members_ = {&head_};
  std::optional<pb::TableSummary> sums_;
};

}  // namespace prefixsort
