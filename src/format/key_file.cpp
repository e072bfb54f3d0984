#include "format/key_file.h"

#include <mutex>
#include <utility>
#include <vector>

#include "base/error.h"
#include "format/key_file_landmarks.h"
#include "format/key_file_layout.h"
#include "format/model_cache.h"
#include "format/tight_block.h"

namespace prefixsort {

using namespace key_file_layout;

namespace {

[[noreturn]] void fail_damaged(const Medium& file, std::string_view what) {
  fail(Fault::kCorrupt, "{} is damaged: {}", file.path().string(), what);
}

std::string read_bytes(const Medium& file, uint64_t offset, size_t size) {
  std::string bytes(size, '\0');
  file.read_at(offset, bytes.data(), size);
  return bytes;
}

template <FixedRecord Record>
Record read_record(const Medium& file, uint64_t offset) {
  Record record{};
  file.read_at(offset, reinterpret_cast<char*>(&record), sizeof record);
  return record;
}

// The footer and directory of a file, checked.
struct Contents {
  Footer footer{};
  uint64_t directory_offset = 0;
  std::array<std::vector<uint64_t>, kLists> page_offsets;
};

Contents read_contents(const Medium& file) {
  const uint64_t size = file.size();
  if (size < sizeof(Footer)) fail_damaged(file, "it is cut short");
  Contents contents{.footer = read_record<Footer>(file, size - sizeof(Footer))};
  const Footer& footer = contents.footer;
  if (footer.magic != kMagic) fail_damaged(file, "it does not end like a key file");
  uint64_t directory_bytes = 0;
  for (size_t list = 0; list < kLists; ++list) {
    if (footer.slots[list] > size / sizeof(Slot)) fail_damaged(file, "its index is larger than the file");
    contents.page_offsets[list].resize((footer.slots[list] + kSlotsPerPage - 1) / kSlotsPerPage);
    directory_bytes += contents.page_offsets[list].size() * sizeof(uint64_t);
  }
  if (directory_bytes > size - sizeof(Footer)) fail_damaged(file, "it is cut short");
  contents.directory_offset = size - sizeof(Footer) - directory_bytes;
  const std::string directory = read_bytes(file, contents.directory_offset, directory_bytes);
  if (checksum_of(footer, directory) != footer.checksum) fail_damaged(file, "its footer fails its checksum");
  // Every version ends in this footer, so that a newer file cannot pass for a damaged one.
  if (footer.version < kPlainVersion || footer.version > kLastVersion) {
    fail(Fault::kFailed, "{} has format version {}, and this program reads up to {}; upgrade prefixsort",
         file.path().string(), footer.version, kLastVersion);
  }
  ByteReader reader(directory);
  for (std::vector<uint64_t>& offsets : contents.page_offsets) {
    for (uint64_t& offset : offsets) offset = take_record<uint64_t>(reader);
  }
  return contents;
}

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

struct KeyFile::State {
  std::unique_ptr<Medium> medium;
  const Medium& file = *medium;
  Contents contents;
  Landmarks landmarks;
  std::mutex signposts_mutex;
  std::optional<Signposts> loaded_signposts;
  File direct;  // the same file, if its signposts ask for it

  bool has_signposts() const {
    const auto& slots = contents.footer.slots;
    return slots[list_of(Section::kMetadata)] == 0 && slots[list_of(Section::kParts)] == 1;
  }

  // A file that has none gets an empty set.
  const Signposts& signposts() {
    const std::lock_guard lock(signposts_mutex);
    if (loaded_signposts) return *loaded_signposts;
    if (has_signposts()) {
      const Slot place = slot(list_of(Section::kParts), 0);
      loaded_signposts = Signposts::of_record(content(place, place.offset, place.bytes));
    }
    if (!loaded_signposts) loaded_signposts.emplace(0);
    if (loaded_signposts->bypasses_cache && file.file() != nullptr)
      direct = DirectWindow::reopen(*file.file());
    return *loaded_signposts;
  }

  uint64_t slot_offset(size_t list, uint64_t number) const {
    if (number >= contents.footer.slots[list])
      fail(Fault::kCorrupt, "{} has no block or record {}", file.path().string(), number);
    return contents.page_offsets[list][number / kSlotsPerPage] + (number % kSlotsPerPage * sizeof(Slot));
  }

  Slot slot(size_t list, uint64_t number) const {
    return checked(read_record<Slot>(file, slot_offset(list, number)), list, number);
  }

  Slot checked(Slot slot, size_t list, uint64_t number) const {
    if (slot.checksum != checksum_of(slot, list, number) || slot.bytes > kMaxStoredBlockBytes ||
        slot.first_key_bytes > kMaxKeyBytes) {
      fail_damaged(file, "its index fails its checksum");
    }
    return slot;
  }

  std::string content(const Slot& slot, uint64_t offset, size_t size) const {
    std::string bytes = read_bytes(file, offset, size);
    if (checksum(bytes) != slot.content_checksum)
      fail_damaged(file, fmt::format("the bytes at {} fail their checksum", offset));
    return bytes;
  }

  std::string first_key(const Slot& slot) const {
    std::string stored = content(slot, slot.offset + kBlockHeaderBytes, slot.first_key_bytes);
    return is_tight() ? loosened_first_key(stored, *model()) : stored;
  }

  bool is_tight() const { return ((contents.footer.version - kPlainVersion) & kTightFeature) != 0; }

  Slot model_slot() const {
    constexpr size_t kList = list_of(Section::kMetadata);
    return slot(kList, contents.footer.slots[kList] - 1);
  }

  std::shared_ptr<const TextModel> model() const {
    const Slot place = model_slot();
    return cached_model(place.content_checksum, [&] { return content(place, place.offset, place.bytes); });
  }

  // The first key ties the block to its slot, in case a write went to the wrong place.
  std::string_view checked(std::string_view stored, const Slot& place, uint64_t block) const {
    try {
      if (check_block(stored) != place.bytes ||
          checksum(stored.substr(kBlockHeaderBytes, place.first_key_bytes)) != place.content_checksum) {
        fail(Fault::kCorrupt, "it is not the one in the index");
      }
    } catch (const Error& error) {
      fail_damaged(file, fmt::format("block {}: {}", block, error.what()));
    }
    return stored;
  }

  // Puts it into `buffer` from `at` on.
  std::string_view stored_block(uint64_t block, std::string& buffer, size_t at) const {
    const Slot place = slot(kBlockList, block);
    if (buffer.size() < at + place.bytes) buffer.resize(at + place.bytes);
    file.read_at(place.offset, buffer.data() + at, place.bytes);
    try {
      return checked(std::string_view(buffer).substr(at, place.bytes), place, block);
    } catch (const Error&) {
      buffer.resize(at);
      throw;
    }
  }

  std::string_view ordinary_block(uint64_t block, Codec codec, std::string& buffer, size_t at) const {
    const std::string_view stored = stored_block(block, buffer, at);
    if (!is_tight() || !is_tight_block(stored)) return stored;
    const std::string tight(stored);
    buffer.resize(at);
    const std::shared_ptr<const TextModel> text_model = model();
    try {
      append_loosened(tight, *text_model, codec, buffer);
    } catch (const Error& error) {
      buffer.resize(at);
      fail_damaged(file, fmt::format("block {}: {}", block, error.what()));
    }
    return std::string_view(buffer).substr(at);
  }
};

KeyFile::KeyFile(std::unique_ptr<Medium> medium) : state_(new State{std::move(medium)}) {
  state_->contents = read_contents(state_->file);
}

KeyFile::~KeyFile() = default;

const Path& KeyFile::path() const { return state_->file.path(); }

uint64_t KeyFile::bytes() const { return state_->file.size(); }

uint64_t KeyFile::keys() const { return state_->contents.footer.keys; }

uint64_t KeyFile::blocks() const { return state_->contents.footer.slots[kBlockList]; }

std::string KeyFile::first_key(uint64_t block) const {
  return state_->first_key(state_->slot(kBlockList, block));
}

std::string KeyFile::signpost(uint64_t block) const {
  const std::string_view text = state_->signposts().of_block(block);
  return text.empty() ? first_key(block) : std::string(text);
}

uint64_t KeyFile::first_ordinal(uint64_t block) const {
  return block == blocks() ? keys() : state_->slot(kBlockList, block).first_ordinal;
}

std::vector<BlockSize> KeyFile::block_sizes(uint64_t first) const {
  const uint64_t offset = state_->slot_offset(kBlockList, first);
  const uint64_t count = std::min(blocks() - first, kSlotsPerPage - (first % kSlotsPerPage));
  const std::string page = read_bytes(state_->file, offset, count * sizeof(Slot));
  std::vector<BlockSize> sizes;
  for (ByteReader slots(page); !slots.done();) {
    const Slot slot = state_->checked(take_record<Slot>(slots), kBlockList, first + sizes.size());
    sizes.push_back({slot.first_key_bytes, slot.bytes - slot.first_key_bytes});
  }
  return sizes;
}

Extent KeyFile::extent(uint64_t block) const {
  const Slot slot = state_->slot(kBlockList, block);
  return {slot.offset, slot.offset + slot.bytes};
}

uint64_t KeyFile::block_of_key(std::string_view key, BlockSpan among) const {
  if (key.empty()) return 0;
  if (among.begin == 0 && among.end >= blocks())
    among = state_->landmarks.narrow(key, blocks(), [&](uint64_t block) { return first_key(block); });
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
  state_->file.read_at(state_->slot_offset(kBlockList, low), reinterpret_cast<char*>(slots.data()),
                       (high - low) * sizeof(Slot));
  return last_not_past(low, high, [&](uint64_t block) {
    return state_->first_key(state_->checked(slots[block - low], kBlockList, block)) > key;
  });
}

uint64_t KeyFile::block_of_ordinal(uint64_t ordinal) const {
  if (ordinal >= keys()) return blocks();
  return last_not_past(0, blocks(), [&](uint64_t block) { return first_ordinal(block) > ordinal; });
}

std::string_view KeyFile::view_block(uint64_t block, std::string& buffer) const {
  return state_->ordinary_block(block, Codec::kNone, buffer, 0);
}

void KeyFile::read_block(uint64_t block, std::string& out) const {
  state_->ordinary_block(block, Codec::kLight, out, out.size());
}

uint64_t KeyFile::records(Section section) const {
  return state_->contents.footer.slots[list_of(section)] -
         (is_tight() && section == Section::kMetadata ? 1 : 0);
}

bool KeyFile::is_tight() const { return state_->is_tight(); }

std::shared_ptr<const TextModel> KeyFile::model() const { return state_->model(); }

std::string KeyFile::record(Section section, uint64_t number) const {
  const Slot slot = state_->slot(list_of(section), number);
  return state_->content(slot, slot.offset, slot.bytes);
}

void KeyFile::check() const {
  const Contents contents = read_contents(state_->file);
  if (contents.footer.checksum != state_->contents.footer.checksum)
    fail_damaged(state_->file, "it has changed since it was opened");
  uint64_t checked_bytes = 0;
  std::string stored;
  for (uint64_t block = 0; block < blocks(); ++block)
    checked_bytes += sizeof(Slot) + state_->stored_block(block, stored, 0).size();
  for (const Section section : kSections) {
    for (uint64_t number = 0; number < contents.footer.slots[list_of(section)]; ++number)
      checked_bytes += sizeof(Slot) + record(section, number).size();
  }
  if (checked_bytes != contents.directory_offset) fail_damaged(state_->file, "it holds stray bytes");
}

uint64_t KeyFile::run_digest() const {
  if (!state_->has_signposts() || records(Section::kOrder) == 0) return 0;
  const std::string stored = record(Section::kOrder, 0);
  ByteReader reader(stored);
  return take_record<uint64_t>(reader);
}

BlockSpan BlockReader::span_of(const KeyFile& run, std::string_view from,
                               const std::optional<std::string>& to) {
  const Signposts& signposts = run.state_->signposts();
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
  KeyFile::State& state = *run.state_;
  if (span_.begin >= span_.end || !state.signposts().bypasses_cache || !state.direct.is_open()) return;
  window_ = std::make_unique<DirectWindow>(*state.file.file(), state.direct, run.extent(span_.begin).begin,
                                           run.extent(span_.end - 1).end);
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
    const Slot place = file_->state_->slot(kBlockList, block);
    if (const auto stored = window_->view(place.offset, place.bytes))
      return file_->state_->checked(*stored, place, block);
  }
  return file_->view_block(block, buffer);
}

KeyFileCursor::KeyFileCursor(const KeyFile& file, std::string_view from, std::optional<std::string> to,
                             BlockSpan from_among)
    : blocks_(file), from_(std::string(from)), from_among_(from_among) {
  if (to.has_value()) to_.emplace(std::move(*to));
}

bool KeyFileCursor::seek_from() {
  next_block_ = blocks_.file().block_of_key(from_->key(), from_among_);
  return seek(*std::exchange(from_, std::nullopt));
}

bool KeyFileCursor::seek(KeyBound from) {
  while (step()) {
    if (!from.is_reached_by(entry())) continue;
    decoder_.make_first();
    return !to_.has_value() || !to_->is_reached_by(entry()) || stop();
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

bool KeyFileCursor::stop() {
  decoder_.skip_rest();
  next_block_ = blocks_.span().end;
  return false;
}

}  // namespace prefixsort
