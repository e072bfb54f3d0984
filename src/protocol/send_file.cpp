#include "protocol/send_file.h"

namespace prefixsort {
namespace {

// A page costs half a dozen thread switches, whatever its size: see journal/data-path.md.
constexpr uint64_t kPageBytes = 128 << 10;

}  // namespace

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
  return std::clamp(8 * delivered_bytes_ / elapsed_ms, 2 * kPageBytes, 8 * kPageBytes);
}

void OutgoingFile::append(std::string_view bytes) {
  send_stored(std::exchange(size_, size_ + bytes.size()), bytes);
}

void OutgoingFile::append_repacked(std::string repacked, uint64_t bytes,
                                   std::function<std::string()> stored) {
  send(std::exchange(size_, size_ + bytes), std::move(repacked), std::move(stored));
}

void OutgoingFile::append_file(const File& file, Repacker* repacker) {
  for (uint64_t offset = 0, size = file.size(); offset < size;) {
    std::optional<CopyPage> stretch = repacker != nullptr ? repacker->page_at(id_, offset) : std::nullopt;
    const bool is_repacked = stretch && !stretch->repacked.empty();
    const uint64_t most_end = is_repacked ? size : std::min(size, offset + kPageBytes);
    const uint64_t bytes = std::min(most_end, stretch ? stretch->end : size) - offset;
    if (is_repacked) {
      append_repacked(std::move(stretch->repacked), bytes, [=, &file] {
        repacker->note_refusal();
        return file.read_at(offset, bytes);
      });
    } else {
      send(std::exchange(size_, size_ + bytes), file.read_at(offset, bytes));
    }
    offset += bytes;
  }
  while (!open_.empty()) take_reply();
}

pb::Receipt OutgoingFile::seal(const pb::FileName& name, const pb::Parcel* parcel) {
  while (!open_.empty()) take_reply();
  is_whole_ = true;
  pb::Request request;
  request.set_patience_ms(patience_ms_);
  pb::SealFile& seal = *request.mutable_seal_file();
  seal.set_upload(id_);
  *seal.mutable_name() = name;
  seal.set_bytes(size_);
  if (parcel != nullptr) *seal.mutable_parcel() = *parcel;
  calls_.start(0, target_, request, {charge_});
  return parse<pb::Receipt>(calls_.next_success().reply.body);
}

void OutgoingFile::send_stored(uint64_t offset, std::string_view bytes) {
  for (uint64_t at = 0; at < bytes.size(); at += kPageBytes)
    send(offset + at, std::string(bytes.substr(at, kPageBytes)));
}

void OutgoingFile::send(uint64_t offset, std::string data, std::function<std::string()> stored) {
  const uint64_t bytes = data.size();
  const int64_t ready_us = steady_us();
  while (open_.size() >= 2 && open_bytes_ + bytes > window_bytes()) take_reply();
  if (on_sent) on_sent(bytes, steady_us() - ready_us);
  pb::Request request;
  request.set_patience_ms(patience_ms_);
  pb::WriteFile& page = *request.mutable_write_file();
  page.set_upload(id_);
  page.set_offset(offset);
  page.set_data(std::move(data));
  page.set_repacked(stored != nullptr);
  calls_.start(offset, target_, request, {charge_});
  open_[offset] = {bytes, std::move(stored)};
  open_bytes_ += bytes;
}

void OutgoingFile::take_reply() {
  const Calls::Finished finished = calls_.next_success();
  const Page page = std::move(open_.extract(finished.tag).mapped());
  open_bytes_ -= page.sent_bytes;
  delivered_bytes_ += page.sent_bytes;
  if (page.stored && parse<pb::Written>(finished.reply.body).not_restored())
    send_stored(finished.tag, page.stored());
}

pb::Receipt send_file(Network& network, const File& file, NodeId target, const pb::FileName& name,
                      Charge charge, const std::function<void()>& check, const pb::Parcel* parcel) {
  OutgoingFile upload(network, target, charge, check);
  upload.append_file(file);
  return upload.seal(name, parcel);
}

}  // namespace prefixsort
