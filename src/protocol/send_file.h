#pragma once

#include <functional>
#include <map>

#include "base/clock.h"
#include "base/file.h"
#include "protocol/calls.h"
#include "protocol/ids.h"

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
  // The target could not restore a stretch, which therefore goes again as stored.
  virtual void note_refusal() = 0;
};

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
  // Is told of each page, and how long it waited for the window.
  std::function<void(uint64_t bytes, int64_t waited_us)> on_sent;

  void append(std::string_view bytes);
  // Appends `bytes` bytes in a form that the target turns back into them. If it cannot, it is sent
  // `stored()`.
  void append_repacked(std::string repacked, uint64_t bytes, std::function<std::string()> stored);
  void append_file(const File& file, Repacker* repacker = nullptr);
  // Returns once the file is checked and durable there. The receipt lacks its metadata, which the sender has.
  pb::Receipt seal(const pb::FileName& name, const pb::Parcel* parcel = nullptr);

 private:
  struct Page {
    uint64_t sent_bytes = 0;
    std::function<std::string()> stored;  // if it is repacked
  };

  uint64_t window_bytes() const;
  void send_stored(uint64_t offset, std::string_view bytes);
  void send(uint64_t offset, std::string data, std::function<std::string()> stored = {});
  void take_reply();

  const uint64_t id_ = random_id();
  const int64_t started_ms_ = steady_ms();
  NodeId target_;
  Charge charge_;
  uint32_t patience_ms_;
  Calls calls_;
  std::map<uint64_t, Page> open_;  // by offset
  uint64_t size_ = 0;
  uint64_t open_bytes_ = 0;
  uint64_t delivered_bytes_ = 0;
  bool is_whole_ = false;
};

pb::Receipt send_file(Network& network, const File& file, NodeId target, const pb::FileName& name,
                      Charge charge, const std::function<void()>& check, const pb::Parcel* parcel = nullptr);

}  // namespace prefixsort
