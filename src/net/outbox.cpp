#include "net/outbox.h"

#include <algorithm>
#include <utility>

namespace prefixsort {

// A frame that fits one record overtakes the longer ones.
void Outbox::add(Frame frame) {
  (frame.body.size() <= kRecordBytes ? small_frames_ : large_frames_).push_back(std::move(frame));
}

void Outbox::add_handshake(std::string_view bytes, uint64_t call, Charge charge) {
  if (!bytes.empty()) shares_.push_back({staged_.append(bytes).size(), call, charge});
}

bool Outbox::withdraw(uint64_t call) {
  const auto matches = [call](const Frame& frame) { return frame.call == call; };
  return small_frames_.remove_if(matches) + large_frames_.remove_if(matches) > 0;
}

std::string_view Outbox::next() {
  if (records_ != nullptr && written_bytes_ == 0 && staged_.size() <= kRecordBytes) {
    while (!small_frames_.empty()) stage_first(small_frames_);
    if (!large_frames_.empty()) stage_first(large_frames_);
  }
  return std::string_view(staged_).substr(written_bytes_);
}

void Outbox::stage_first(std::list<Frame>& frames) {
  const Frame& frame = frames.front();
  const std::string header = header_of(frame, writer_);
  staged_.reserve(staged_.size() + sealed_bytes(header.size() + frame.body.size()));
  records_->seal(header, frame.body, staged_);
  shares_.push_back({staged_.size(), frame.call, frame.charge, frame.kept_until_sent});
  frames.pop_front();
}

void Outbox::consume(size_t bytes, const std::function<void(uint64_t, Charge, uint64_t)>& written) {
  for (const size_t end = written_bytes_ + bytes; written_bytes_ < end;) {
    const Share share = shares_.front();
    const size_t start = std::exchange(written_bytes_, std::min(end, share.end));
    written(share.call, share.charge, written_bytes_ - start);
    if (written_bytes_ == share.end) shares_.pop_front();
  }
  if (!shares_.empty()) return;
  std::string().swap(staged_);  // so an idle connection holds no buffer
  written_bytes_ = 0;
}

}  // namespace prefixsort
