#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

namespace prefixsort {

class ClusterClient;

// Keeps a table's version, or a load, from being deleted for as long as it lives.
class Pin {
 public:
  // A load cannot get on while the disk of the node that runs it hangs, so its pin lapses then.
  enum class Use : uint8_t { kLoad, kRead };
  Pin(ClusterClient& client, uint64_t job, Use use = Use::kLoad);

  // Whether the leader has said that what was pinned is gone.
  bool is_lost() const { return *lost_; }

 private:
  std::shared_ptr<const std::atomic<bool>> lost_;
};

// Renews all of a client's pins. It has a thread of its own, because their owners may be blocked on pipes.
class PinRenewer {
 public:
  explicit PinRenewer(ClusterClient& client) : client_(client) {}

  // Renews the job's pin while the result lives, and sets it if the pin is lost.
  std::shared_ptr<const std::atomic<bool>> add(uint64_t job, Pin::Use use);

 private:
  void run(const std::stop_token& stop);
  void renew(uint64_t job, std::atomic<bool>& lost, const std::stop_token& stop);

  ClusterClient& client_;
  std::mutex mutex_;
  std::map<std::pair<uint64_t, Pin::Use>, std::weak_ptr<std::atomic<bool>>> pins_;
  std::jthread thread_;
};

}  // namespace prefixsort
