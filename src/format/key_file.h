#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/direct_io.h"
#include "base/error.h"
#include "base/file.h"
#include "format/codec.h"
#include "format/indexed_cursor.h"
#include "format/key_block.h"
#include "format/medium.h"
#include "format/signposts.h"
#include "strings/entry.h"
#include "strings/key_bound.h"

namespace prefixsort {

// A key file is the one stored form of sorted keys: runs, segments and recovery files. It holds front-coded,
// packed, checksummed blocks, an index of them, and a few sections of other records.
// An *ordinal* counts keys, repeats included, from the start of the file.

enum class Section : uint8_t { kMetadata, kOrder, kParts };
constexpr std::array kSections = {Section::kMetadata, Section::kOrder, Section::kParts};

struct KeyFileOptions {
  Codec codec = Codec::kQuick;    // kFast leaves blocks plain where it would save under a third
  size_t block_bytes = 64 << 10;  // front-coded; a block also ends at 16 times this in whole distinct keys
  bool start_sync = false;        // write back while writing, because a sync will follow
  size_t signpost_bytes = 0;      // for a run, which has no other records; 3 MiB at most
  BlockScale scale = BlockScale::kSmall;  // for version 5
  // Version 5 with blocks and pages of a few entries, so that small tests have many. Only tests set it, since
  // such a file is far larger. See journal/key-file-5.md.
  bool tiny = false;
};

class KeyFileWriter {
 public:
  // With a model, even the empty one, the file has version 5 and holds the model, and `codec` packs the
  // blocks that the model does not. Without, it has the quick blocks of a run.
  KeyFileWriter(File file, KeyFileOptions options, std::shared_ptr<const KeyModel> model = nullptr)
      : KeyFileWriter(medium_of(std::move(file)), options, std::move(model)) {}
  KeyFileWriter(std::unique_ptr<Medium> medium, KeyFileOptions options,
                std::shared_ptr<const KeyModel> model = nullptr);
  ~KeyFileWriter();
  // Keys must be strictly increasing, with exact LCPs. `Text` is `Padded` if they are. A tail that
  // the file's model has packed already is taken over.
  template <typename Text = std::string_view>
  [[gnu::always_inline]] void add(const Entry& entry, Padded packed_tail = {}) {
    invariant(entry.lcp <= entry.key.size() && entry.key.size() <= kMaxKeyBytes, "a key is well formed");
    if (is_indexed_) return add_indexed<Text>(entry, packed_tail);
    // A huge key starts a block, so that the index says where in the key space its bytes are.
    constexpr size_t kHugeBytes = 64 << 10;
    if (entry.key.size() - entry.lcp > kHugeBytes && !block_.is_empty()) [[unlikely]]
      end_block();
    if (block_.is_empty()) [[unlikely]]
      start_block(entry);
    block_.add<Text>(entry);
    if (block_.is_full()) end_block();
  }
  // Has each entry shown again as it is decoded from its packed block, which also gives its packed tail. The
  // writer then proves only the heads, LCPs and counts by itself, and leaves the keys' digest to the caller.
  // `add` then takes a head for the key, if it comes with its packed tail.
  void show_proven(std::function<void(const Entry&, BlockIterator&)> proven);
  text::FieldList& known_fields();  // see BlockBuilder
  // So that all entries so far are proven.
  void end_block();
  // In place of `add`, for version 5: a block that the file's model has packed, finished with its first
  // ordinal. It is not decoded again. Returns its offset.
  uint64_t add_block(const PackedBlock& block);
  uint64_t written_bytes() const;  // that the medium has been given
  // Appends a record of at most 4 MiB to a section, at any time before `finish`. Stored as given.
  void add_record(Section section, std::string_view record);
  // Writes the index and footer. Does not sync.
  void finish();
  uint64_t front_coded_bytes() const;  // of the blocks written so far, before packing

 private:
  template <typename Text>
  void add_indexed(const Entry& entry, Padded packed_tail);
  void start_block(const Entry& first);

  bool is_indexed_;
  BlockEncoder block_;
  struct State;
  std::unique_ptr<State> state_;
};

// Where a block lies in its file.
struct Extent {
  uint64_t begin = 0;
  uint64_t end = 0;
};

struct BlockSize {
  uint32_t first_key_bytes = 0;  // which is never packed
  uint32_t rest_bytes = 0;
};

// An open key file of any version. Thread-safe. Damage throws kCorrupt.
class KeyFile {
 public:
  explicit KeyFile(File file) : KeyFile(medium_of(std::move(file))) {}
  explicit KeyFile(std::unique_ptr<Medium> medium);
  ~KeyFile();

  const Path& path() const;
  uint64_t bytes() const;
  uint64_t keys() const;
  uint64_t blocks() const;
  uint64_t records(Section section) const;
  std::string record(Section section, uint64_t number) const;
  // Checks every byte of the file against a checksum, without unpacking.
  void check() const;

  // Whether it has version 5.
  bool is_indexed() const;
  const BlockIndex& index() const;
  // The empty model for older versions.
  const std::shared_ptr<const KeyModel>& key_model() const;
  // Of a run's blocks, as its writer noted it. 0 up to release 0.6.0.
  uint64_t run_digest() const;

  // The rest is only for versions 1 to 4 (legacy/slotted_blocks.cpp).
  std::string first_key(uint64_t block) const;
  uint64_t first_ordinal(uint64_t block) const;  // `keys()` for the block after the last
  Extent extent(uint64_t block) const;
  // The stored sizes of some blocks from `first` on: at least one.
  std::vector<BlockSize> block_sizes(uint64_t first) const;
  // The last block whose first key is not above `key`, or 0.
  uint64_t block_of_key(std::string_view key, BlockSpan among = {}) const;
  // The block that holds the ordinal, or `blocks()` if it is past the end.
  uint64_t block_of_ordinal(uint64_t ordinal) const;
  // Reads the block into `buffer`, which only grows, and checks it. A tight block comes as an ordinary one.
  std::string_view view_block(uint64_t block, std::string& buffer) const;

 private:
  friend class BlockReader;
  struct State;
  struct Slotted;
  Slotted& slotted() const;

  std::unique_ptr<State> state_;
};

// Reads blocks of a file of version 1 to 4, which must outlive it, in ascending order.
class BlockReader {
 public:
  explicit BlockReader(const KeyFile& file) : file_(&file), span_{0, file.blocks()} {}
  // A run that was written past the page cache is read so.
  BlockReader(const KeyFile& run, BlockSpan span);
  // The same, for the blocks that may hold keys in [from, to).
  BlockReader(const KeyFile& run, std::string_view from, const std::optional<std::string>& to);

  const KeyFile& file() const { return *file_; }
  BlockSpan span() const { return span_; }
  bool bypasses_cache() const { return window_ != nullptr; }
  // Has the first reads of all go to the disk together.
  static void start_all(std::span<BlockReader> readers);
  // As `KeyFile::view_block`, but valid only until the next call.
  std::string_view view(uint64_t block, std::string& buffer);

 private:
  static BlockSpan span_of(const KeyFile& run, std::string_view from, const std::optional<std::string>& to);

  const KeyFile* file_;
  BlockSpan span_;
  std::unique_ptr<DirectWindow> window_;
};

// A cursor over the keys in [from, to) of a file, which must outlive it.
class KeyFileCursor {
 public:
  explicit KeyFileCursor(const KeyFile& file, std::string_view from = {},
                         std::optional<std::string> to = std::nullopt, BlockSpan from_among = {});
  // For one of many runs. It keeps no copy of the bounds, which may be as long as keys: the caller calls
  // `seek` in place of the first `next`, and knows where to stop.
  explicit KeyFileCursor(BlockReader blocks)
      : blocks_(std::move(blocks)), next_block_(blocks_.span().begin) {}
  bool seek(KeyBound from);

  [[gnu::always_inline]] bool next() {
    if (is_idle_) [[unlikely]]
      return start();
    if (!step()) return false;
    return !to_.has_value() || !to_->is_reached_by(entry()) || arrive(false);
  }
  const Entry& entry() const { return indexed_ ? indexed_->entry() : decoder_.entry(); }
  // Of the entry's first repeat.
  uint64_t ordinal() const { return indexed_ ? indexed_->ordinal() : decoder_.ordinal(); }

  // These move either way, at any time, in place of a `next`. The entry's LCP is then 0. They ignore `from`.
  bool seek_key(
      std::string_view key);         // to the first that is not below it, which must not be the entry's own
  bool seek_ordinal(uint64_t goal);  // to the entry that has it among its repeats
  // Only version 5 has positions (index_page.h). Each call decodes the block up to the entry.
  uint64_t position();

 private:
  [[gnu::always_inline]] bool step() { return decoder_.next() || (indexed_ ? step_indexed() : load_block()); }
  bool step_indexed();
  bool start();
  bool arrive(bool found);
  void go_before(uint64_t block);
  bool load_block();

  BlockReader blocks_;
  std::optional<std::string> from_;  // until it first moves
  std::optional<KeyBound> to_;
  BlockSpan from_among_;
  bool is_idle_ = false;  // it has not started, or has ended
  uint64_t next_block_ = 0;
  std::unique_ptr<IndexedCursor> indexed_;
  BlockDecoder decoder_;
};

}  // namespace prefixsort
