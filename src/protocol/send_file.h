#pragma once

#include <functional>

#include "base/file.h"
#include "protocol/rpc.h"

namespace prefixsort {

// A file's bytes from some offset up to `end`.
struct CopyPage {
  uint64_t end = 0;
  std::string repacked;  // a form that the target turns back into those bytes; if empty, they go as stored
};

// Finds shorter forms for stretches of the file that is being sent.
class Repacker {
 public:
  virtual ~Repacker() = default;
  // Offsets only grow. Nothing means no wish: a page goes as stored.
  virtual std::optional<CopyPage> page_at(uint64_t upload, uint64_t offset) = 0;
  virtual void note_sent(uint64_t bytes, int64_t waited_us) = 0;
  // The target could not restore a stretch, which therefore goes again as stored.
  virtual void note_refusal() = 0;
};

// Copies a file to a node, and returns once it is checked and durable there under `name`.
// The receipt lacks the file's metadata, which the sender has. `check` is called often, and may throw to
// stop.
pb::Receipt send_file(Network& network, const File& file, NodeId target, const pb::FileName& name,
                      Charge charge, const std::function<void()>& check, const pb::Parcel* parcel = nullptr,
                      Repacker* repacker = nullptr);

}  // namespace prefixsort
