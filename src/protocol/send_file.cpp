#include "protocol/send_file.h"

#include <map>

#include "base/clock.h"
#include "protocol/calls.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

constexpr uint64_t kLeastPageBytes = 40 << 10;
constexpr uint64_t kMostPageBytes = 256 << 10;
constexpr size_t kLeastPagesInFlight = 2;
constexpr size_t kMostPagesInFlight = 16;

class Upload {
 public:
  Upload(Network& network, const File& file, NodeId target, Charge charge, const std::function<void()>& check,
         Repacker* repacker)
      : file_(file), target_(target), charge_(charge), repacker_(repacker), calls_(network, check) {}

  void send_pages() {
    for (uint64_t offset = 0; offset < size_ || !open_.empty() || !refused_.empty();) {
      if (!refused_.empty()) {
        const auto [begin, end] = std::pair(*refused_.begin());
        refused_.erase(begin);
        send_stored(begin, end);
      } else if (offset < size_) {
        offset = send_next(offset);
      } else {
        take_reply();
      }
    }
  }

  // An empty page frees the target's space at once. If it is lost, the file goes when it is stale.
  void give_up() {
    pb::Request request;
    request.mutable_write_file()->set_upload(id_);
    calls_.start(0, target_, request, {charge_});
  }

  pb::Receipt seal(const pb::FileName& name, const pb::Parcel* parcel) {
    pb::Request request;
    pb::SealFile& seal = *request.mutable_seal_file();
    seal.set_upload(id_);
    *seal.mutable_name() = name;
    seal.set_bytes(size_);
    if (parcel != nullptr) *seal.mutable_parcel() = *parcel;
    calls_.start(0, target_, request, {charge_});
    return parse<pb::Receipt>(calls_.next_success().reply.body);
  }

 private:
  struct Page {
    uint64_t end = 0;
    uint64_t sent_bytes = 0;
  };

  // On a fast link a page costs more in thread switches than in bytes. So it takes about 2 ms at the rate so
  // far, and the window of four pages still makes no long queue. The added time hides a link's first burst.
  uint64_t page_bytes() const {
    const auto elapsed_ms = static_cast<uint64_t>(steady_ms() - started_ms_) + 10;
    return std::clamp(2 * delivered_bytes_ / elapsed_ms, kLeastPageBytes, kMostPageBytes);
  }

  // Returns where it has got to.
  uint64_t send_next(uint64_t offset) {
    std::optional<CopyPage> stretch = repacker_ != nullptr ? repacker_->page_at(id_, offset) : std::nullopt;
    const uint64_t end = std::min(size_, stretch ? stretch->end : offset + page_bytes());
    if (stretch && !stretch->repacked.empty()) {
      send(offset, end, std::move(stretch->repacked), true);
    } else {
      send_stored(offset, end);
    }
    return end;
  }

  void send_stored(uint64_t begin, uint64_t end) {
    const uint64_t most_bytes = page_bytes();
    for (uint64_t offset = begin; offset < end; offset += most_bytes) {
      const uint64_t bytes = std::min(most_bytes, end - offset);
      send(offset, offset + bytes, file_.read_at(offset, bytes), false);
    }
  }

  void send(uint64_t offset, uint64_t end, std::string data, bool repacked) {
    const uint64_t bytes = data.size();
    const int64_t ready_us = steady_us();
    while (!has_room(bytes)) take_reply();
    if (repacker_ != nullptr) repacker_->note_sent(bytes, steady_us() - ready_us);
    pb::Request request;
    pb::WriteFile& page = *request.mutable_write_file();
    page.set_upload(id_);
    page.set_offset(offset);
    page.set_data(std::move(data));
    page.set_repacked(repacked);
    calls_.start(offset, target_, request, {charge_});
    open_[offset] = {end, bytes};
    open_bytes_ += bytes;
  }

  bool has_room(uint64_t bytes) const {
    return open_.size() < kLeastPagesInFlight ||
           (open_.size() < kMostPagesInFlight && open_bytes_ + bytes <= 4 * page_bytes());
  }

  void take_reply() {
    const Calls::Finished finished = calls_.next_success();
    const Page page = open_.extract(finished.tag).mapped();
    open_bytes_ -= page.sent_bytes;
    delivered_bytes_ += page.sent_bytes;
    if (repacker_ == nullptr || !parse<pb::Written>(finished.reply.body).not_restored()) return;
    repacker_->note_refusal();
    refused_[finished.tag] = page.end;
  }

  const File& file_;
  const uint64_t size_ = file_.size();
  const uint64_t id_ = random_id();
  NodeId target_;
  Charge charge_;
  Repacker* repacker_;
  Calls calls_;
  std::map<uint64_t, Page> open_;  // by offset
  uint64_t open_bytes_ = 0;
  uint64_t delivered_bytes_ = 0;
  const int64_t started_ms_ = steady_ms();
  std::map<uint64_t, uint64_t> refused_;  // the end of each
};

}  // namespace

pb::Receipt send_file(Network& network, const File& file, NodeId target, const pb::FileName& name,
                      Charge charge, const std::function<void()>& check, const pb::Parcel* parcel,
                      Repacker* repacker) {
  Upload upload(network, file, target, charge, check, repacker);
  try {
    upload.send_pages();
  } catch (const Error&) {
    upload.give_up();
    throw;
  }
  return upload.seal(name, parcel);
}

}  // namespace prefixsort
