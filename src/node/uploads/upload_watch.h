#pragma once

#include <map>
#include <mutex>

#include "node/context.h"

namespace prefixsort {

// Frees the space of partial uploads whose senders are gone. Thread-safe.
class UploadWatch {
 public:
  explicit UploadWatch(NodeContext& node) : node_(node) {}

  void note_page(uint64_t upload, const Incoming& call);
  void forget(uint64_t upload);
  void sweep();

 private:
  struct Upload {
    Peer sender;
    Charge charge;
    std::weak_ptr<const void> connection;
    int64_t page_ms = 0;
    int64_t probe_ms = 0;
    bool probe_failed = false;  // since the last page
  };
  bool is_orphan(const Upload& upload) const;
  void probe(uint64_t id, Upload& upload);

  NodeContext& node_;
  std::mutex mutex_;
  std::map<uint64_t, Upload> uploads_;
  int64_t copied_ms_ = 0;  // when a node last sent a page
};

}  // namespace prefixsort
