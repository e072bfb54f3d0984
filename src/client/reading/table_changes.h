#pragma once

#include "client/reading/read_lines.h"
#include "strings/net_changes.h"

namespace prefixsort {

// What changed from one version to another. Where a holder has both on a layer that they share, it reads only
// their deltas. Elsewhere both are read whole.
class TableChanges {
 public:
  TableChanges(ClusterClient& client, const std::string& before, const std::string& after,
               const ReadWatcher& watcher = {});
  // Some ranges of each, as another client has opened them, with a splitter before each but the first.
  TableChanges(ClusterClient& client, const pb::TableView& before, const pb::TableView& after,
               const ReadWatcher& watcher)
      : before_(client, before, watcher), after_(client, after, watcher) {}

  // Has `write_lines` end with a line for each takedown that was added or lifted since the first version's
  // commit, if both are of one table: !, a TAB and JSON. Unless the reader `may_list` them, that says only
  // which of the two has happened. `permitted` are the tables of its token, or none for all.
  void add_takedowns(bool may_list = true, const std::vector<std::string>& permitted = {});

  // That of the second version, with a hash of both in place of its job and takedowns.
  pb::TableSummary summary() const;
  TakedownWatches takedown_watches() const { return {before_.takedown_watch(), after_.takedown_watch()}; }
  static constexpr size_t kKeyColumn = 2;
  // A line for each copy, in key order: + or -, a TAB, and the key, unless either version hides that.
  // `count_read` is told of bytes that gave no line. Throws unless the changes add up to both digests.
  void write_lines(const WriteLines& write, const std::function<void(uint64_t)>& count_read);
  // With the hidden keys, and some that have not changed.
  using Take = std::function<void(const KeyChange&)>;
  void read(const Take& take, const KeyBounds& bounds = {});

 private:
  // Keys that lie in one range of each version. A range that is empty was not opened, and has no position.
  struct Span {
    KeyBounds bounds;
    std::optional<size_t> before;
    std::optional<size_t> after;
  };

  // False if the rest of the span must be compared.
  bool read_deltas(size_t before, size_t after, KeyBounds& bounds, const Take& take);
  void compare(const Span& span, const Take& take);

  OpenTable before_;
  OpenTable after_;
  std::string takedown_lines_;
};

}  // namespace prefixsort
