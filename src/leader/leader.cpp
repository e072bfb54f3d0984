#include "leader/leader.h"

#include <pthread.h>

#include "base/clock.h"
#include "base/log.h"

namespace prefixsort {

NodeEnv::NodeEnv(LeaderHost host, std::string lineage) : host_(std::move(host)) {
  self = host_.self;
  silent_leader = host_.silent_leader;
  long_absent = host_.long_absent;
  catalog_lineage = std::move(lineage);
  follow_cluster();
}

int64_t NodeEnv::steady_ms() const { return prefixsort::steady_ms(); }

int64_t NodeEnv::unix_ms() const { return prefixsort::unix_ms(); }

void NodeEnv::take_memory(uint64_t bytes) {
  const auto held_bytes = static_cast<int64_t>(bytes);
  host_.buffers.free_bytes -= held_bytes - std::exchange(taken_bytes_, held_bytes);
}

void NodeEnv::set_heartbeat_answer(std::string id_set) {
  const std::scoped_lock lock(answer_mutex_);
  heartbeat_answer_ = std::move(id_set);
}

std::string NodeEnv::heartbeat_answer() const {
  const std::scoped_lock lock(answer_mutex_);
  return heartbeat_answer_;
}

void NodeEnv::write_log(std::string_view event, std::string_view message) {
  prefixsort::write_log(event, message);
}

Leader::Leader(LeaderHost host, std::unique_ptr<Catalog::Term> term)
    : env_(std::move(host), term->lineage()), machine_(env_, std::move(term)), thread_([this] { run(); }) {}

void Leader::deliver(pb::Request request, const std::shared_ptr<Incoming>& call) {
  if (!request.has_open_table() && !request.has_open_group())
    return machine_.deliver(std::move(request), call);
  machine_.deliver_open(std::move(request), call);
  opening_.post([this] { machine_.open_tables(); });
}

void Leader::run() {
  ::pthread_setname_np(::pthread_self(), "leader");
  try {
    while (running_) {
      machine_.mailbox().wait(std::chrono::milliseconds(kLeaderTickMs));
      env_.follow_cluster();
      machine_.step();
    }
  } catch (const std::exception& error) {
    log("stepped_down", "{}", error.what());
  }
  running_ = false;
  machine_.mailbox().close();
}

}  // namespace prefixsort
