#include "format/key_file.h"

#include <mutex>
#include <utility>

#include "format/legacy/slotted_blocks.h"

namespace prefixsort {

using namespace key_file_layout;

struct KeyFile::State {
  std::unique_ptr<Medium> medium;
  RecordFile file{*medium};
  Slotted slotted{file};
  // Many files are opened only for their records, so these are loaded when first needed.
  std::mutex mutex;
  std::optional<BlockIndex> index;
  std::shared_ptr<const KeyModel> model;
};

KeyFile::KeyFile(std::unique_ptr<Medium> medium) : state_(new State{std::move(medium)}) {}

KeyFile::~KeyFile() = default;

const Path& KeyFile::path() const { return state_->medium->path(); }

uint64_t KeyFile::bytes() const { return state_->medium->size(); }

uint64_t KeyFile::keys() const { return state_->file.footer().keys; }

uint64_t KeyFile::blocks() const {
  return is_indexed() ? index().head().blocks : state_->file.footer().slots[kBlockList];
}

bool KeyFile::is_indexed() const { return state_->file.footer().version == kIndexedVersion; }

const BlockIndex& KeyFile::index() const {
  invariant(is_indexed(), "the file has an index of separators");
  const std::lock_guard lock(state_->mutex);
  return state_->index ? *state_->index : state_->index.emplace(state_->file);
}

const std::shared_ptr<const KeyModel>& KeyFile::key_model() const {
  if (!is_indexed()) return KeyModel::none();
  const uint64_t id = index().head().model_id;
  const std::lock_guard lock(state_->mutex);
  if (!state_->model)
    state_->model = KeyModel::cached(id, [&] { return state_->file.record(kBlockList, kModelRecord); });
  return state_->model;
}

KeyFile::Slotted& KeyFile::slotted() const {
  if (is_indexed()) state_->file.fail_damaged("it is another kind of key file");
  return state_->slotted;
}

uint64_t KeyFile::records(Section section) const {
  return state_->file.footer().slots[list_of(section)] -
         (!is_indexed() && slotted().is_tight() && section == Section::kMetadata ? 1 : 0);
}

std::string KeyFile::record(Section section, uint64_t number) const {
  return state_->file.record(list_of(section), number);
}

void KeyFile::check() const {
  const RecordFile file(*state_->medium);
  if (file.footer().checksum != state_->file.footer().checksum)
    file.fail_damaged("it has changed since it was opened");
  uint64_t checked_bytes = is_indexed() ? BlockIndex(file).check() : 0;
  std::string buffer;
  for (size_t list = 0; list < kLists; ++list) {
    const bool has_blocks = list == kBlockList && !is_indexed();
    for (uint64_t number = 0; number < file.footer().slots[list]; ++number) {
      checked_bytes += sizeof(Slot) + (has_blocks ? slotted().stored_block(number, buffer, 0).size()
                                                  : file.record(list, number).size());
    }
  }
  if (checked_bytes != file.directory_offset()) file.fail_damaged("it holds stray bytes");
}

KeyFileCursor::KeyFileCursor(const KeyFile& file, std::string_view from, std::optional<std::string> to,
                             BlockSpan from_among)
    : blocks_(file), from_(from), from_among_(from_among), is_idle_(true) {
  if (to.has_value()) to_.emplace(std::move(*to));
  if (file.is_indexed()) indexed_ = std::make_unique<IndexedCursor>(file.index(), file.key_model());
}

bool KeyFileCursor::start() { return from_ && seek_key(*from_); }

bool KeyFileCursor::step_indexed() { return indexed_->next(); }

bool KeyFileCursor::seek_key(std::string_view key) {
  if (indexed_) return arrive(indexed_->seek_key(key));
  go_before(blocks_.file().block_of_key(key, std::exchange(from_among_, {})));
  return seek(KeyBound(std::string(key))) || arrive(false);
}

bool KeyFileCursor::seek_ordinal(uint64_t goal) {
  if (indexed_) return arrive(indexed_->seek_ordinal(goal));
  for (go_before(blocks_.file().block_of_ordinal(goal)); step();)
    if (ordinal() + entry().count > goal) return arrive(true);
  return arrive(false);
}

uint64_t KeyFileCursor::position() {
  invariant(indexed_ != nullptr, "the file has positions");
  return indexed_->position();
}

bool KeyFileCursor::arrive(bool found) {
  from_.reset();
  if (found) indexed_ ? indexed_->make_first() : decoder_.make_first();
  if (to_) to_->restart();
  is_idle_ = !found || (to_ && to_->is_reached_by(entry()));
  return !is_idle_;
}

}  // namespace prefixsort
