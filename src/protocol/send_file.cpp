#include "protocol/send_file.h"

#include "format/record_file.h"

namespace prefixsort {

// An empty page frees the target's space at once. If it is lost, the file goes when it is stale.
OutgoingFile::~OutgoingFile() {
  if (is_whole_) return;
  pb::Request request;
  request.mutable_write_file()->set_upload(id_);
  calls_.start(0, target_, request, {charge_});
}

// Two pages keep a thin link busy and make no long queue. A fast one gets 8 ms at the rate so far; the added
// time hides a link's first burst.
uint64_t OutgoingFile::window_bytes() const {
  const auto elapsed_ms = static_cast<uint64_t>(steady_ms() - started_ms_) + 10;
  const uint64_t bytes = std::clamp(8 * delivered_bytes_ / elapsed_ms, 2 * page_bytes_, 8 * page_bytes_);
  constexpr uint64_t kYieldingMs = 100;
  constexpr uint64_t kLeastBytes = 16 << 10;
  return yields_ ? std::min(bytes, std::max(kLeastBytes, kYieldingMs * delivered_bytes_ / elapsed_ms))
                 : bytes;
}

void OutgoingFile::send_between(const auto& file, uint64_t begin, uint64_t end) {
  for (uint64_t bytes = 0; begin < end; begin += bytes) {
    const uint64_t window = window_bytes();
    const bool is_thin = window <= 2 * page_bytes_;
    bytes = std::min({is_thin ? thin_page_bytes_ : UINT64_MAX, page_bytes_, window / 2, end - begin});
    std::string page(bytes, '\0');
    file.read_at(begin, page.data(), page.size());
    send(size_ + begin, std::move(page));
  }
}

void OutgoingFile::append_file(const File& file) {
  send_between(file, 0, file.size());
  size_ += file.size();
}

void OutgoingFile::append_key_file(const Medium& stored) {
  const RecordFile::Slot model = RecordFile(stored).model_slot();
  // First, so that the answer is back before the last page has gone.
  if (model.bytes > 0) send(size_ + model.offset, "", model.content_checksum);
  send_between(stored, 0, model.offset);
  send_between(stored, model.offset + model.bytes, stored.size());
  while (!open_.empty()) take_reply();
  if (std::exchange(lacks_model_, false)) send_between(stored, model.offset, model.offset + model.bytes);
  size_ += stored.size();
}

pb::Receipt OutgoingFile::seal(const pb::FileName& name, bool is_parcel) {
  while (!open_.empty()) take_reply();
  is_whole_ = true;
  pb::Request request;
  request.set_patience_ms(patience_ms_);
  pb::SealFile& seal = *request.mutable_seal_file();
  seal.set_upload(id_);
  *seal.mutable_name() = name;
  seal.set_bytes(size_);
  seal.set_is_parcel(is_parcel);
  calls_.start(0, target_, request, {charge_});
  return parse<pb::Receipt>(calls_.next_success().reply.body);
}

void OutgoingFile::send(uint64_t offset, std::string data, uint64_t model_id) {
  const uint64_t bytes = data.size();
  while (open_.size() >= 2 && open_bytes_ + bytes > window_bytes()) take_reply();
  pb::Request request;
  request.set_patience_ms(patience_ms_);
  pb::WriteFile& page = *request.mutable_write_file();
  page.set_upload(id_);
  page.set_offset(offset);
  page.set_data(std::move(data));
  page.set_model_id(model_id);
  calls_.start(offset, target_, request, {charge_});
  open_[offset] = bytes;
  open_bytes_ += bytes;
}

void OutgoingFile::take_reply() {
  const Calls::Finished finished = calls_.next_success();
  const uint64_t bytes = open_.extract(finished.tag).mapped();
  open_bytes_ -= bytes;
  delivered_bytes_ += bytes;
  lacks_model_ |= parse<pb::Written>(finished.reply.body).lacks_model();
}

}  // namespace prefixsort
