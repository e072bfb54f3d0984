#include "format/legacy/slotted_blocks.h"

#include "format/legacy/tight_block.h"
#include "format/legacy/tight_model.h"

namespace prefixsort {

using namespace key_file_layout;

namespace {

// The last number in [low, high) that is not past the goal, or else `low`.
template <typename IsPast>
uint64_t last_not_past(uint64_t low, uint64_t high, IsPast is_past) {
  while (low + 1 < high) {
    const uint64_t middle = low + ((high - low) / 2);
    (is_past(middle) ? high : low) = middle;
  }
  return low;
}

}  // namespace

Slot KeyFile::Slotted::slot(uint64_t block) const { return file.slot(kBlockList, block); }

bool KeyFile::Slotted::has_signposts() const {
  const auto& slots = file.footer().slots;
  return slots[list_of(Section::kMetadata)] == 0 && slots[list_of(Section::kParts)] == 1;
}

const Signposts& KeyFile::Slotted::signposts() {
  const std::lock_guard lock(signposts_mutex);
  if (loaded_signposts) return *loaded_signposts;
  if (has_signposts()) {
    const Slot place = file.slot(list_of(Section::kParts), 0);
    loaded_signposts = Signposts::of_record(file.content(place, place.offset, place.bytes));
  }
  if (!loaded_signposts) loaded_signposts.emplace(0);
  if (loaded_signposts->bypasses_cache && file.medium().file() != nullptr)
    direct = DirectWindow::reopen(*file.medium().file());
  return *loaded_signposts;
}

std::string KeyFile::Slotted::first_key(const Slot& slot) const {
  std::string stored = file.content(slot, slot.offset + kBlockHeaderBytes, slot.first_key_bytes);
  return is_tight() ? loosened_first_key(stored, *model()) : stored;
}

bool KeyFile::Slotted::is_tight() const {
  return ((file.footer().version - kPlainVersion) & kTightFeature) != 0;
}

std::shared_ptr<const TightModel> KeyFile::Slotted::model() const {
  constexpr size_t kList = list_of(Section::kMetadata);
  const Slot place = file.slot(kList, file.footer().slots[kList] - 1);
  return TightModel::cached(place.content_checksum,
                            [&] { return file.content(place, place.offset, place.bytes); });
}

// The first key ties the block to its slot, in case a write went to the wrong place.
std::string_view KeyFile::Slotted::checked(std::string_view stored, const Slot& place, uint64_t block) const {
  try {
    if (check_block(stored) != place.bytes ||
        checksum(stored.substr(kBlockHeaderBytes, place.first_key_bytes)) != place.content_checksum) {
      fail(Fault::kCorrupt, "it is not the one in the index");
    }
  } catch (const Error& error) {
    file.fail_damaged(fmt::format("block {}: {}", block, error.what()));
  }
  return stored;
}

std::string_view KeyFile::Slotted::stored_block(uint64_t block, std::string& buffer, size_t at) const {
  const Slot place = slot(block);
  if (buffer.size() < at + place.bytes) buffer.resize(at + place.bytes);
  file.medium().read_at(place.offset, buffer.data() + at, place.bytes);
  try {
    return checked(std::string_view(buffer).substr(at, place.bytes), place, block);
  } catch (const Error&) {
    buffer.resize(at);
    throw;
  }
}

std::string_view KeyFile::Slotted::ordinary_block(uint64_t block, std::string& buffer, size_t at) const {
  const std::string_view stored = stored_block(block, buffer, at);
  if (!is_tight() || !is_tight_block(stored)) return stored;
  const std::string tight(stored);
  buffer.resize(at);
  const std::shared_ptr<const TightModel> text_model = model();
  try {
    append_loosened(tight, *text_model, buffer);
  } catch (const Error& error) {
    buffer.resize(at);
    file.fail_damaged(fmt::format("block {}: {}", block, error.what()));
  }
  return std::string_view(buffer).substr(at);
}

std::string KeyFile::first_key(uint64_t block) const { return slotted().first_key(slotted().slot(block)); }

uint64_t KeyFile::first_ordinal(uint64_t block) const {
  return block == blocks() ? keys() : slotted().slot(block).first_ordinal;
}

std::vector<BlockSize> KeyFile::block_sizes(uint64_t first) const {
  const uint64_t offset = slotted().file.slot_offset(kBlockList, first);
  const uint64_t count = std::min(blocks() - first, kSlotsPerPage - (first % kSlotsPerPage));
  const std::string page = slotted().file.read(offset, count * sizeof(Slot));
  std::vector<BlockSize> sizes;
  for (ByteReader slots(page); !slots.done();) {
    const Slot slot = slotted().file.checked(take_record<Slot>(slots), kBlockList, first + sizes.size());
    sizes.push_back({slot.first_key_bytes, slot.bytes - slot.first_key_bytes});
  }
  return sizes;
}

Extent KeyFile::extent(uint64_t block) const {
  const Slot slot = slotted().slot(block);
  return {slot.offset, slot.offset + slot.bytes};
}

uint64_t KeyFile::block_of_key(std::string_view key, BlockSpan among) const {
  if (key.empty()) return 0;
  if (among.begin == 0 && among.end >= blocks())
    among = slotted().landmarks.narrow(key, blocks(), [&](uint64_t block) { return first_key(block); });
  // Once the slots that are left lie close together, one read fetches them all.
  constexpr uint64_t kNearSlots = 128;
  uint64_t low = among.begin;
  uint64_t high = std::min(among.end, blocks());
  while (low + 1 < high && (high - low > kNearSlots || low / kSlotsPerPage != (high - 1) / kSlotsPerPage)) {
    const uint64_t middle = low + ((high - low) / 2);
    (first_key(middle) > key ? high : low) = middle;
  }
  if (low + 1 >= high) return low;
  std::array<Slot, kNearSlots> slots;
  slotted().file.medium().read_at(slotted().file.slot_offset(kBlockList, low),
                                  reinterpret_cast<char*>(slots.data()), (high - low) * sizeof(Slot));
  return last_not_past(low, high, [&](uint64_t block) {
    return slotted().first_key(slotted().file.checked(slots[block - low], kBlockList, block)) > key;
  });
}

uint64_t KeyFile::block_of_ordinal(uint64_t ordinal) const {
  if (ordinal >= keys()) return blocks();
  return last_not_past(0, blocks(), [&](uint64_t block) { return first_ordinal(block) > ordinal; });
}

std::string_view KeyFile::view_block(uint64_t block, std::string& buffer) const {
  return slotted().ordinary_block(block, buffer, 0);
}

uint64_t KeyFile::run_digest() const {
  if (is_indexed()) return index().head().digest;
  if (!slotted().has_signposts() || records(Section::kOrder) == 0) return 0;
  const std::string stored = record(Section::kOrder, 0);
  ByteReader reader(stored);
  return take_record<uint64_t>(reader);
}

BlockSpan BlockReader::span_of(const KeyFile& run, std::string_view from,
                               const std::optional<std::string>& to) {
  if (run.is_indexed()) return {};
  const Signposts& signposts = run.slotted().signposts();
  const uint64_t begin = run.block_of_key(from, signposts.around(from));
  if (!to) return {begin};
  // Only a window gains enough from an exact end to search for it.
  const BlockSpan among = signposts.around(*to);
  return {begin, signposts.bypasses_cache ? run.block_of_key(*to, among) + 1 : among.end};
}

BlockReader::BlockReader(const KeyFile& run, std::string_view from, const std::optional<std::string>& to)
    : BlockReader(run, span_of(run, from, to)) {}

BlockReader::BlockReader(const KeyFile& run, BlockSpan span)
    : file_(&run), span_{span.begin, std::min(span.end, run.blocks())} {
  if (run.is_indexed()) return;
  KeyFile::Slotted& state = run.slotted();
  if (span_.begin >= span_.end || !state.signposts().bypasses_cache || !state.direct.is_open()) return;
  window_ = std::make_unique<DirectWindow>(*state.file.medium().file(), state.direct,
                                           run.extent(span_.begin).begin, run.extent(span_.end - 1).end);
}

void BlockReader::start_all(std::span<BlockReader> readers) {
  std::vector<DirectWindow*> windows;
  for (const BlockReader& reader : readers) {
    if (reader.window_) windows.push_back(reader.window_.get());
  }
  DirectWindow::fill(windows);
}

std::string_view BlockReader::view(uint64_t block, std::string& buffer) {
  if (window_) {
    const Slot place = file_->slotted().slot(block);
    if (const auto stored = window_->view(place.offset, place.bytes))
      return file_->slotted().checked(*stored, place, block);
  }
  return file_->view_block(block, buffer);
}

bool KeyFileCursor::seek(KeyBound from) {
  if (const KeyFile& file = blocks_.file(); file.is_indexed()) {
    indexed_ = std::make_unique<IndexedCursor>(file.index(), file.key_model());
    return seek_key(from.key());
  }
  while (step()) {
    if (from.is_reached_by(entry())) return arrive(true);
  }
  return false;
}

bool KeyFileCursor::load_block() {
  if (next_block_ >= blocks_.span().end) return false;
  thread_local std::string stored;  // one for all the cursors of a merge
  decoder_.load(blocks_.view(next_block_++, stored));
  // Or every thread would keep the room for a long key.
  if (stored.capacity() > kMaxKeyBytes / 2) std::string().swap(stored);
  return true;
}

void KeyFileCursor::go_before(uint64_t block) {
  decoder_.skip_rest();
  decoder_.forget_key();
  next_block_ = block;
}

}  // namespace prefixsort
