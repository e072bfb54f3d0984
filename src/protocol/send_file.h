#pragma once

#include <functional>
#include <map>

#include "base/clock.h"
#include "format/medium.h"
#include "protocol/calls.h"
#include "protocol/ids.h"

namespace prefixsort {

// Sends a file to a node, from its first byte on. It is given up unless it is sealed.
class OutgoingFile {
 public:
  // `check` is called often, and may throw to stop. For `patience_ms` see pb::Request.
  OutgoingFile(Network& network, NodeId target, Charge charge, const std::function<void()>& check,
               uint32_t patience_ms = 0)
      : target_(target), charge_(charge), patience_ms_(patience_ms), calls_(network, check) {}
  OutgoingFile(const OutgoingFile&) = delete;
  OutgoingFile& operator=(const OutgoingFile&) = delete;
  ~OutgoingFile();

  uint64_t id() const { return id_; }
  // For a caller that knows what suits the link.
  void limit_pages(uint64_t bytes) { thin_page_bytes_ = page_bytes_ = std::min(page_bytes_, bytes); }
  // For a copy that may take hours. It keeps so little on its way that other calls do not wait long behind
  // it.
  void yield_link() { yields_ = true; }

  void append_file(const File& file);
  // Its model is sent only if the target lacks it.
  void append_key_file(const Medium& stored);
  // Returns once the file is checked and durable there. The receipt lacks its metadata, which the sender has.
  pb::Receipt seal(const pb::FileName& name, bool is_parcel = false);

 private:
  uint64_t window_bytes() const;
  void send_between(const auto& file, uint64_t begin, uint64_t end);
  void send(uint64_t offset, std::string data, uint64_t model_id = 0);
  void take_reply();

  const uint64_t id_ = random_id();
  const int64_t started_ms_ = steady_ms();
  NodeId target_;
  Charge charge_;
  uint32_t patience_ms_;
  Calls calls_;
  std::map<uint64_t, uint64_t> open_;  // the sizes of pages, by offset
  // A page costs half a dozen thread switches, whatever its size: see journal/data-path.md.
  uint64_t page_bytes_ = 128 << 10;
  // On a thin link, four small pages leave fewer gaps than two large ones: see journal/wide-links.md.
  uint64_t thin_page_bytes_ = 56 << 10;
  uint64_t size_ = 0;
  uint64_t open_bytes_ = 0;
  uint64_t delivered_bytes_ = 0;
  bool yields_ = false;
  bool is_whole_ = false;
  bool lacks_model_ = false;
};

}  // namespace prefixsort
