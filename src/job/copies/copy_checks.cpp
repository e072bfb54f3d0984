#include "job/copies/copy_checks.h"

#include <algorithm>

namespace prefixsort {
namespace {

constexpr size_t kFilesPerCall = 32;
constexpr size_t kFilesPerCallByAge = 1024;  // of which few are read
constexpr int64_t kPauseMs = 1000;

}  // namespace

bool CopyChecks::require(NodeId node, const FileKey& file) {
  Copy& copy = copies_[node][file];
  if (copy.passed_version != 0 && copy.passed_version >= world_.nodes[node].admitted_version) return true;
  if (copy.is_due) return false;
  copy.is_due = true;
  ++due_;
  queues_[node].waiting.push_back(file);
  return false;
}

void CopyChecks::end_check(NodeId node, const FileKey& file, uint64_t passed_version) {
  Copy& copy = copies_[node][file];
  due_ -= copy.is_due ? 1 : 0;
  copy.is_due = false;
  has_doubts_ |= passed_version != world_.version;
  if (passed_version != 0) copy.passed_version = passed_version;
}

void CopyChecks::note_sound(NodeId node, const pb::FileName& name, uint64_t world_version) {
  copies_[node][to_key(name)].passed_version = world_version;
}

void CopyChecks::start(std::vector<NodeCommand>& commands, Counter counter) {
  for (auto& [node, queue] : queues_) {
    if (queue.waiting.empty() || queue.is_busy || queue.rest_until_ms > world_.now_ms) continue;
    std::vector<FileKey> files;
    for (; !queue.waiting.empty() && files.size() < (by_age_ ? kFilesPerCallByAge : kFilesPerCall);
         queue.waiting.pop_front())
      files.push_back(queue.waiting.front());
    const auto settle = [this, node, files, began = world_.version](const Outcome& outcome) {
      queues_[node].is_busy = false;
      news_ms_ = news_ms_.value_or(world_.now_ms);
      for (const FileKey& file : files) end_check(node, file, outcome.error ? 0 : began);
      // Those that are still listed will be required again.
      if (outcome.error && outcome.error->fault() != Fault::kCorrupt)
        queues_[node].rest_until_ms = world_.now_ms + kPauseMs;
    };
    if (!world_.up(node)) {
      settle({Error(Fault::kUnreachable, "it is down")});
      continue;
    }
    queue.is_busy = true;
    NodeCommand& command =
        commands.emplace_back(NodeCommand{.node = node, .counter = counter, .settled = settle});
    command.request.mutable_check_files()->set_by_age(by_age_);
    for (const FileKey& file : files) *command.request.mutable_check_files()->add_names() = to_name(file);
  }
  std::erase_if(queues_, [&](const auto& entry) {
    const Queue& queue = entry.second;
    return queue.waiting.empty() && !queue.is_busy && queue.rest_until_ms <= world_.now_ms;
  });
}

bool CopyChecks::take_news() {
  if (!news_ms_ || (due_ > 0 && world_.now_ms - *news_ms_ < kPauseMs)) return false;
  news_ms_.reset();
  return true;
}

bool CopyChecks::are_running() const {
  return std::ranges::any_of(queues_, [](const auto& entry) { return entry.second.is_busy; });
}

}  // namespace prefixsort
