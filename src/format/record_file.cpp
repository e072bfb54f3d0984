#include "format/record_file.h"

namespace prefixsort {

using namespace key_file_layout;

RecordFile::RecordFile(const Medium& medium) : medium_(medium) {
  const uint64_t size = medium.size();
  if (size < sizeof(Footer)) fail_damaged("it is cut short");
  medium.read_at(size - sizeof(Footer), reinterpret_cast<char*>(&footer_), sizeof(Footer));
  if (footer_.magic != kMagic) fail_damaged("it does not end like a key file");
  uint64_t directory_bytes = 0;
  for (size_t list = 0; list < kLists; ++list) {
    if (footer_.slots[list] > size / sizeof(Slot)) fail_damaged("its index is larger than the file");
    page_offsets_[list].resize((footer_.slots[list] + kSlotsPerPage - 1) / kSlotsPerPage);
    directory_bytes += page_offsets_[list].size() * sizeof(uint64_t);
  }
  if (directory_bytes > size - sizeof(Footer)) fail_damaged("it is cut short");
  directory_offset_ = size - sizeof(Footer) - directory_bytes;
  const std::string directory = read(directory_offset_, directory_bytes);
  if (checksum_of(footer_, directory) != footer_.checksum) fail_damaged("its footer fails its checksum");
  // Every version ends in this footer, so that a newer file cannot pass for a damaged one.
  if (footer_.version < kPlainVersion || footer_.version > kIndexedVersion) {
    fail(Fault::kFailed, "{} has format version {}, and this program reads up to {}; upgrade prefixsort",
         medium.path().string(), footer_.version, kIndexedVersion);
  }
  ByteReader reader(directory);
  for (std::vector<uint64_t>& offsets : page_offsets_) {
    for (uint64_t& offset : offsets) offset = take_record<uint64_t>(reader);
  }
}

uint64_t RecordFile::slot_offset(size_t list, uint64_t number) const {
  if (number >= footer_.slots[list])
    fail(Fault::kCorrupt, "{} has no block or record {}", medium_.path().string(), number);
  return page_offsets_[list][number / kSlotsPerPage] + (number % kSlotsPerPage * sizeof(Slot));
}

Slot RecordFile::checked(Slot slot, size_t list, uint64_t number) const {
  if (slot.checksum != checksum_of(slot, list, number) || slot.bytes > kMaxStoredBlockBytes ||
      slot.first_key_bytes > kMaxKeyBytes) {
    fail_damaged("its index fails its checksum");
  }
  return slot;
}

Slot RecordFile::slot(size_t list, uint64_t number) const {
  Slot slot{};
  medium_.read_at(slot_offset(list, number), reinterpret_cast<char*>(&slot), sizeof slot);
  return checked(slot, list, number);
}

Slot RecordFile::model_slot() const {
  const Slot model = footer_.version == kIndexedVersion ? slot(kBlockList, kModelRecord) : Slot();
  return model.bytes > 0 ? model : Slot();
}

std::string RecordFile::read(uint64_t offset, size_t size) const {
  std::string bytes(size, '\0');
  medium_.read_at(offset, bytes.data(), size);
  return bytes;
}

std::string RecordFile::content(const Slot& slot, uint64_t offset, size_t size) const {
  std::string bytes = read(offset, size);
  if (checksum(bytes) != slot.content_checksum)
    fail_damaged(fmt::format("the bytes at {} fail their checksum", offset));
  return bytes;
}

std::string RecordFile::record(size_t list, uint64_t number) const {
  const Slot place = slot(list, number);
  return content(place, place.offset, place.bytes);
}

void RecordFile::fail_damaged(std::string_view what) const {
  fail(Fault::kCorrupt, "{} is damaged: {}", medium_.path().string(), what);
}

}  // namespace prefixsort
