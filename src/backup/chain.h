#pragma once

#include <deque>

#include "backup/place.h"
#include "format/key_file.h"
#include "strings/loser_tree.h"
#include "strings/pair_merge.h"

// A backup cuts the keys into *spans*, and stores each as a *chain* of key files, its *pieces*. The first has
// all keys of the span. Each later one has the keys whose counts changed, and names the one before it.
namespace prefixsort {

// Segments' names always stand for the same keys, however their files are rewritten or moved.
uint64_t hash_of_segment(const pb::FileName& name, uint64_t digest, uint64_t hash = 0);
uint64_t hash_of_segments(const pb::TableView& table);

// The count that a piece stores for a change by so many copies.
inline uint64_t count_of_change(int64_t copies) { return copies > 0 ? (2 * copies) - 1 : -2 * copies; }

// Fetches the pieces of a chain into scratch space, from the last down.
class Chain {
 public:
  Chain(const BackupPlace& place, const pb::BackupSpan& span) : place_(place), span_(span) {}

  // Fetches changes until `is_held` knows the keys below them, by their piece or the segments that they were
  // read from. Then it returns null, and otherwise the first piece.
  using IsHeld = std::function<bool(const pb::BackupFile& piece, uint64_t segments)>;
  const KeyFile* fetch(const IsHeld& is_held = [](auto&, auto) { return false; });
  uint64_t changed_bytes() const { return changed_bytes_; }  // of those, about, as text

  // A cursor over the keys `below`, with the changes. A key that is gone has a count of 0.
  template <typename Below>
  class Cursor;

 private:
  struct Changes {
    explicit Changes(const KeyFile& piece) : keys(piece) {}
    bool next();
    const Entry& entry() const { return current; }  // a negative count wraps

    KeyFileCursor keys;
    Entry current;
  };
  std::vector<Changes*> changes();

  const BackupPlace& place_;
  const pb::BackupSpan& span_;
  std::deque<KeyFile> pieces_;
  std::deque<Changes> changes_;
  uint64_t changed_bytes_ = 0;
};

template <typename Below>
class Chain::Cursor {
 public:
  Cursor(Chain& chain, Below& below) : place_(chain.place_), below_(below), changes_(chain.changes()) {}

  bool next() {
    if (++steps_ % 4096 == 0) place_.check();
    if (!merge_.next(below_, changes_)) return false;
    entry_ = {merge_.key(), merge_.lcp(), count_below() + (merge_.in_right() ? changes_.entry().count : 0)};
    if (entry_.count > INT64_MAX) fail(Fault::kCorrupt, "a piece in {} removes too much", place_.path());
    return true;
  }
  const Entry& entry() const { return entry_; }
  uint64_t count_below() const { return merge_.in_left() ? below_.entry().count : 0; }

 private:
  struct Sum {
    explicit Sum(std::vector<Changes*> all) : tree(std::move(all)) {}
    bool next() { return tree.next_distinct(); }
    const Entry& entry() const { return tree.entry(); }

    LoserTree<Changes> tree;
  };

  const BackupPlace& place_;
  Below& below_;
  Sum changes_;
  PairMerge merge_;
  Entry entry_;
  uint64_t steps_ = 0;
};

// Reads the pieces for their checksums, and warns of the first that is damaged.
pb::BackupReply check_chain(const BackupPlace& place, const pb::BackupStep::Check& step);

std::shared_ptr<const KeyModel> model_of(const BackupPlace& place, const pb::BackupSpan& span);

// Stores the key file as a piece on top of the span's chain, or as the first of a new one if it has none.
void add_piece(const BackupPlace& place, uint64_t number, const KeyFile& keys, pb::BackupSpan& span);

}  // namespace prefixsort
