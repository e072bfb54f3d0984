#pragma once

#include <map>
#include <mutex>

#include "format/key_file.h"

namespace prefixsort {

// A delta's *edits* turn its parent's keys into its segment's by counting alone. Each keeps some of the
// parent's keys, removes some, and adds some of the delta's own. The keys after the last edit are kept.
// They lie where a whole segment has its order. The format is drawn in edits.cpp.

// What all edits up to some point add up to.
struct EditSums {
  uint64_t kept = 0;
  uint64_t removed = 0;
  uint64_t removed_bytes = 0;  // each key with an LF
  uint64_t added = 0;

  uint64_t kept_ordinal() const { return kept; }
  uint64_t parent_ordinal() const { return kept + removed; }
  uint64_t ordinal() const { return kept + added; }
  bool operator==(const EditSums&) const = default;
};

class EditWriter {
 public:
  explicit EditWriter(KeyFileWriter& file) : file_(file) {}

  [[gnu::always_inline]] void keep(uint64_t keys) {
    if (is_open_ && keys > 0) [[unlikely]]
      end_edit();
    sums_.kept += keys;
  }
  void remove(uint64_t keys, uint64_t bytes);
  void add(uint64_t keys);
  void finish();
  const EditSums& sums() const { return sums_; }

 private:
  void end_edit();

  KeyFileWriter& file_;
  std::string record_;
  uint64_t edits_ = 0;
  EditSums sums_;
  EditSums written_;
  bool is_open_ = false;
};

// Remembers where a file's records of edits start, so that a seek reads only one. Thread-safe.
class EditIndex {
 public:
  EditSums start_of(const KeyFile& file, uint64_t record);

 private:
  std::mutex mutex_;
  std::map<uint64_t, EditSums> starts_;
};

// Whether a delta has edits in full. Up to release 0.7.0 it had only *spans*: what to keep and to remove.
bool has_full_edits(const KeyFile& delta);

// Stands at one edit, once it has been moved. Past the last, `before` and `after` are the same.
class EditCursor {
 public:
  using Measure = uint64_t (EditSums::*)() const;

  // Both must outlive it.
  explicit EditCursor(const KeyFile& delta, EditIndex* index = nullptr) : file_(&delta), index_(index) {}
  // At the first edit of a lone record, of any length. It cannot seek.
  explicit EditCursor(std::string record) { load(std::move(record)); }

  // Moves either way, to the first edit that ends above the goal.
  void seek(Measure measure, uint64_t goal);
  void rewind();
  void next();

  bool is_past_end() const { return at_ + 1 == sums_.size(); }
  const EditSums& before() const { return sums_[at_]; }
  const EditSums& after() const { return sums_[is_past_end() ? at_ : at_ + 1]; }
  // The parent's ordinal of the first key that it removes.
  uint64_t removed_from() const { return after().kept + before().removed; }

 private:
  uint64_t records() const { return file_ == nullptr ? 0 : file_->records(Section::kOrder); }
  void load(std::string record);
  void decode(EditSums sums, ByteReader fields);
  void load(uint64_t record);

  const KeyFile* file_ = nullptr;
  EditIndex* index_ = nullptr;
  uint64_t next_record_ = 0;
  std::string record_;
  size_t decoded_bytes_ = 0;
  std::vector<EditSums> sums_{1};
  size_t at_ = 0;
};

void append_span(uint64_t kept, uint64_t removed, std::string& record);

}  // namespace prefixsort
