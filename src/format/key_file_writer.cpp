// The format is drawn in key_file_layout.h.

#include "base/error.h"
#include "format/indexed_writer.h"
#include "format/key_file.h"
#include "format/key_file_layout.h"

namespace prefixsort {

using namespace key_file_layout;

namespace {

constexpr size_t kWriteBytes = 256 << 10;
constexpr uint64_t kStartSyncBytes = 4 << 20;
constexpr uint64_t kLeastPlainBlocks = 15;  // between two trials
constexpr uint64_t kMostPlainBlocks = 63;

struct List {
  uint64_t slots = 0;
  std::string page;
  std::string page_offsets;
};

}  // namespace

struct KeyFileWriter::State {
  std::unique_ptr<Medium> medium;
  KeyFileOptions options;
  std::array<List, kLists> lists;
  std::string pending;
  uint64_t written_bytes = 0;
  uint64_t syncing_bytes = 0;
  uint64_t front_coded_bytes = 0;
  size_t plain_blocks_left = 0;
  uint32_t features = 0;
  uint64_t blocks_digest = 0;
  Signposts signposts{options.signpost_bytes};
  std::unique_ptr<IndexedWriter> indexed;

  uint64_t offset() const { return written_bytes + pending.size(); }

  void write_pending(size_t bytes) {
    medium->append(std::string_view(pending).substr(0, bytes));
    written_bytes += bytes;
    pending.erase(0, bytes);
    if (indexed && bytes > kWriteBytes) pending.shrink_to_fit();  // a long key has swollen it
    if (options.start_sync && written_bytes >= syncing_bytes + kStartSyncBytes) {
      medium->start_sync();
      syncing_bytes = written_bytes;
    }
  }

  void end_page(List& list) {
    list.page_offsets += bytes_of(offset());
    pending += list.page;
    list.page.clear();
  }

  void add_slot(size_t list_number, Slot slot) {
    List& list = lists[list_number];
    slot.checksum = checksum_of(slot, list_number, list.slots++);
    list.page += bytes_of(slot);
    if (list.slots % kSlotsPerPage == 0) end_page(list);
    write_if_due();
  }

  void write_if_due() {
    // Aligned writes get large pages in the kernel's cache, which are cheaper to fill and to read.
    if (pending.size() >= kWriteBytes) write_pending(pending.size() / kWriteBytes * kWriteBytes);
  }

  void add_record(size_t list, std::string_view record) {
    if (record.size() > kMaxRecordBytes)
      fail(Fault::kFailed, "a record of {} bytes is too long for {}", record.size(), medium->path().string());
    const Slot slot{.offset = offset(),
                    .bytes = static_cast<uint32_t>(record.size()),
                    .content_checksum = checksum(record)};
    pending += record;
    add_slot(list, slot);
  }

  Slot block_slot(uint64_t first_ordinal, std::string_view first_key) const {
    return {.offset = offset(),
            .first_ordinal = first_ordinal,
            .first_key_bytes = static_cast<uint32_t>(first_key.size()),
            .content_checksum = checksum(first_key)};
  }

  // The block is the end of what is pending.
  void add_block_slot(Slot slot) {
    const std::string_view block = std::string_view(pending).substr(pending.size() - slot.bytes);
    if (stored_codec_of(parts_of(block).packed_body) == Codec::kFields) features |= kFieldsFeature;
    blocks_digest = checksum(block.substr(0, sizeof(uint64_t)), blocks_digest);  // its own checksum
    add_slot(kBlockList, slot);
  }

  void add_block(BlockEncoder& block) {
    Slot slot = block_slot(block.first_ordinal(), block.first_key());
    const size_t raw_bytes = block.front_coded_bytes();
    front_coded_bytes += raw_bytes;
    // Or it would be copied again and again as it grows.
    if (block.is_full()) pending.reserve(kWriteBytes + options.block_bytes + 4096);
    block.finish_block(plain_blocks_left > 0 ? Codec::kNone : options.codec, pending);
    slot.bytes = static_cast<uint32_t>(offset() - slot.offset);
    // LZ4 takes as long as all the rest of sorting, which is worth it only where it saves a third, or two
    // thirds where bytes are cheap.
    if (plain_blocks_left > 0) {
      --plain_blocks_left;
    } else if (options.codec == Codec::kFast &&
               slot.bytes > raw_bytes * (medium->bytes_are_cheap() ? 1 : 2) / 3) {
      // Samples weigh blocks by their stored size, so a stretch that might have packed stays a small share.
      plain_blocks_left = std::clamp(lists[kBlockList].slots / 16, kLeastPlainBlocks, kMostPlainBlocks);
    }
    add_block_slot(slot);
  }

  void finish(uint64_t keys) {
    Footer footer{
        .keys = keys, .version = indexed ? kIndexedVersion : kPlainVersion + features, .magic = kMagic};
    std::string directory;
    for (size_t number = 0; number < kLists; ++number) {
      List& list = lists[number];
      if (!list.page.empty()) end_page(list);
      directory += list.page_offsets;
      footer.slots[number] = list.slots;
    }
    footer.checksum = checksum_of(footer, directory);
    pending.append(directory).append(bytes_of(footer));
    write_pending(pending.size());
    medium->finish();
  }
};

KeyFileWriter::KeyFileWriter(std::unique_ptr<Medium> medium, KeyFileOptions options,
                             std::shared_ptr<const KeyModel> model)
    : is_indexed_(model != nullptr),
      block_(is_indexed_ ? 0 : options.block_bytes),
      state_(new State{std::move(medium), options}) {
  if (is_indexed_)
    state_->indexed =
        std::make_unique<IndexedWriter>(std::move(model), options.codec, options.tiny, options.scale);
}

KeyFileWriter::~KeyFileWriter() = default;

template <typename Text>
void KeyFileWriter::add_indexed(const Entry& entry, Padded packed_tail) {
  IndexedWriter& keys = *state_->indexed;
  if (keys.ends_block_before(entry)) [[unlikely]]
    end_block();
  keys.add<Text>(entry, packed_tail);
}
template void KeyFileWriter::add_indexed<std::string_view>(const Entry&, Padded);
template void KeyFileWriter::add_indexed<Padded>(const Entry&, Padded);

uint64_t KeyFileWriter::add_block(const PackedBlock& block) {
  const uint64_t offset = state_->offset();
  state_->indexed->add_block(block, offset, state_->pending);
  state_->write_if_due();
  return offset;
}

uint64_t KeyFileWriter::written_bytes() const { return state_->written_bytes; }

void KeyFileWriter::start_block(const Entry& first) {
  if (state_->options.signpost_bytes > 0) state_->signposts.add(state_->lists[kBlockList].slots, first);
}

void KeyFileWriter::show_proven(std::function<void(const Entry&, BlockIterator&)> proven) {
  state_->indexed->show_proven(std::move(proven));
}

text::FieldList& KeyFileWriter::known_fields() { return state_->indexed->known_fields(); }

void KeyFileWriter::end_block() {
  if (!is_indexed_) return state_->add_block(block_);
  state_->indexed->end_block();  // whoever is shown its entries may add records meanwhile
  state_->indexed->store_block(state_->offset(), state_->pending);
  state_->write_if_due();
}

void KeyFileWriter::add_record(Section section, std::string_view record) {
  state_->add_record(list_of(section), record);
}

void KeyFileWriter::finish() {
  if (const auto& keys = state_->indexed) {
    const std::string top = keys->finish(state_->offset(), state_->pending);
    state_->add_record(kBlockList, keys->model().stored());
    for (size_t at = 0; at < top.size(); at += kMaxRecordBytes)
      state_->add_record(kBlockList, std::string_view(top).substr(at, kMaxRecordBytes));
    return state_->finish(keys->keys());
  }
  if (!block_.is_empty()) end_block();
  if (state_->options.signpost_bytes > 0) {
    state_->signposts.bypasses_cache = state_->medium->bypasses_cache();
    add_record(Section::kParts, state_->signposts.record());
    add_record(Section::kOrder, bytes_of(state_->blocks_digest));
  }
  state_->finish(block_.keys());
}

uint64_t KeyFileWriter::front_coded_bytes() const {
  return is_indexed_ ? state_->indexed->front_coded_bytes() : state_->front_coded_bytes;
}

}  // namespace prefixsort
