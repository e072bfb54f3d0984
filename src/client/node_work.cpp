#include "client/node_work.h"

#include "client/status.h"
#include "protocol/straggling.h"

namespace prefixsort {
namespace {

constexpr int64_t kLookEveryMs = 1'000;
constexpr int64_t kRestMs = 3'000;  // for a node that did not answer, so that others get its tasks
constexpr int64_t kPatienceMs = 60'000;
constexpr int64_t kHangPatienceMs = 600'000;
constexpr int64_t kHungAnswerMs = 2'000;  // what hangs on a node may be other storage than a test is about
constexpr unsigned kLeastTries = 4;
constexpr size_t kMostFaultyMachines = 8;
constexpr uint64_t kTest = UINT64_MAX;  // in place of a task
// The task of a step such as a publication. A racer could finish it after the command had failed.
constexpr uint64_t kLoneWrite = kTest - 1;

}  // namespace

NodeWork::NodeWork(ClusterClient& client, unsigned slots_per_node) : client_(client), slots_(slots_per_node) {
  const ClusterFile cluster = client.cluster();
  for (const NodeConfig& node : cluster.nodes)
    workers_.push_back({.machine = node.machine, .drained = node.drained});
}

void NodeWork::run(const std::map<uint64_t, NodeId>& tasks, const MakeRequest& make, const TakeReply& take,
                   const IsDoubtful& is_doubtful) {
  is_doubtful_ = is_doubtful;
  doubted_by_.clear();
  shunned_.clear();
  took_ms_.clear();
  failures_.clear();
  for (Worker& worker : workers_) worker.own.clear();
  for (const auto& [task, node] : tasks) {
    unfinished_.insert(task);
    waiting_.insert(task);
    if (node < workers_.size()) workers_[node].own.push_back(task);
  }
  last_busy_ms_ = steady_ms();
  Calls calls(client_.network(), [] {});
  const auto gets_on = [&](const Worker& worker) { return may_work(worker) && !worker.hangs; };
  while (!unfinished_.empty()) {
    turn(calls, make, take);
    if (!unfinished_.empty() && their_error_ && std::ranges::none_of(workers_, gets_on))
      throw Error(*their_error_);
  }
  for (Worker& worker : workers_) worker.running.clear();
}

bool NodeWork::admit_by(const Test& test, Until until) {
  test_ = test;
  for (Worker& worker : workers_) {
    worker.admission = Admission::kUntested;
    worker.test_reply.reset();
  }
  const int64_t start_ms = last_busy_ms_ = steady_ms();
  size_t passed = 0;
  const auto may_pass = [&](const Worker& worker) {
    // A server that stalls for all is waited out. One that stalls for some may be another server.
    const int64_t patience_ms = worker.hangs && passed == 0 ? kHangPatienceMs : kPatienceMs;
    return worker.admission == Admission::kPassed ||
           (worker.up && worker.admission == Admission::kUntested && steady_ms() - start_ms < patience_ms);
  };
  const auto is_awaited = [&](const Worker& worker) {
    return worker.up && !worker.test_reply &&
           steady_ms() - start_ms < (worker.hangs ? kHungAnswerMs : kPatienceMs / 2);
  };
  const auto is_settled = [&] {
    const bool have_answered = std::ranges::none_of(workers_, is_awaited);
    passed = admitted_machines();
    if (passed >= until.machines) return have_answered || !until.all_answer;
    return have_answered && std::ranges::any_of(workers_, &Worker::up) &&
           count_machines(may_pass) < until.machines;
  };
  Calls calls(client_.network(), [] {});
  while (!is_settled()) turn(calls, {}, {});
  for (Worker& worker : workers_) worker.running.clear();
  return passed >= until.machines;
}

size_t NodeWork::machines() const {
  return count_machines([](const Worker&) { return true; });
}

size_t NodeWork::admitted_machines() const {
  return count_machines([](const Worker& worker) { return worker.admission == Admission::kPassed; });
}

std::vector<Reply> NodeWork::test_replies() const {
  std::vector<Reply> replies;
  for (NodeId node = 0; node < workers_.size(); ++node) {
    const Worker& worker = workers_[node];
    const char* const silence = worker.hangs ? "has a mount that hangs" : "has not answered";
    const std::string reason = fmt::format("{} {}", client_.node_name(node), worker.up ? silence : "is down");
    replies.push_back(worker.test_reply.value_or(Reply{Error(Fault::kUnreachable, reason)}));
  }
  return replies;
}

bool NodeWork::may_work(const Worker& worker) const {
  return worker.up && worker.admission != Admission::kFailed && !faulty_machines_.contains(worker.machine);
}

size_t NodeWork::count_machines(const std::function<bool(const Worker&)>& counts) const {
  std::set<std::string_view> machines;
  for (const Worker& worker : workers_) {
    if (!worker.drained && counts(worker)) machines.insert(worker.machine);
  }
  return machines.size();
}

void NodeWork::turn(Calls& calls, const MakeRequest& make, const TakeReply& take) {
  if (steady_ms() >= next_look_ms_) look_at_nodes();
  hand_out(calls, make);
  const std::optional<Calls::Finished> finished = calls.next_within(kLookEveryMs);
  if (!finished) return;
  const auto [node, task, start_ms] = calls_made_[finished->tag];
  Worker& worker = workers_[node];
  // A call that was given up may yet end, in any way.
  if (worker.running.erase(finished->tag) == 0) return;
  if (task != kTest && !unfinished_.contains(task)) return;
  const std::optional<Error>& error = finished->reply.error;
  if (task == kTest) worker.test_reply = finished->reply;
  if (task == kTest && (!error || error->fault() != Fault::kUnreachable)) {
    worker.admission =
        !error && test_.passes(node, finished->reply.body) ? Admission::kPassed : Admission::kFailed;
  } else if (error) {
    note_error(worker, *error);
    take_back(task, error->what());
  } else {
    if (is_doubtful_ && is_doubtful_(finished->reply.body) &&
        doubted_by_.try_emplace(task, worker.machine).first->second == worker.machine &&
        pass_on(task, worker.machine))
      return;
    took_ms_.push_back(steady_ms() - start_ms);
    unfinished_.erase(task);
    waiting_.erase(task);
    last_progress_ms_ = steady_ms();
    take(finished->reply.body);
  }
}

std::string NodeWork::run_one(const pb::Request& request, const IsDoubtful& is_doubtful) {
  std::string reply;
  run(
      {{is_doubtful ? 0 : kLoneWrite, kNoNode}}, [&](uint64_t) { return request; },
      [&](const std::string& body) { reply = body; }, is_doubtful);
  return reply;
}

// While there is no leader to ask, the nodes go on.
void NodeWork::look_at_nodes() {
  try {
    const pb::StatusReply status = fetch_status(client_, {.patience_ms = kLookEveryMs});
    for (NodeId node = 0; node < workers_.size(); ++node) {
      Worker& worker = workers_[node];
      worker.up = is_up(status, node);
      if (worker.up) {
        const pb::Hangs& hangs = status.nodes(static_cast<int>(node)).last().hangs();
        worker.hangs = hangs.output() || hangs.disk();
        continue;
      }
      if (test_.passes) worker.admission = Admission::kUntested;  // it may come back with other mounts
      for (const uint64_t tag : std::exchange(worker.running, {}))
        take_back(calls_made_[tag].task, fmt::format("node {} is down", client_.node_name(node)));
    }
    last_status_ms_ = steady_ms();
  } catch (const Error& error) {
    if (error.fault() != Fault::kUnreachable || steady_ms() - last_status_ms_ > kPatienceMs) throw;
  }
  race_hung_workers();
  race_slow_workers();
  next_look_ms_ = steady_ms() + kLookEveryMs;
}

void NodeWork::race_hung_workers() {
  std::map<uint64_t, NodeId> stuck;
  std::set<uint64_t> moving;
  for (NodeId node = 0; node < workers_.size(); ++node) {
    for (const uint64_t tag : workers_[node].running) {
      const uint64_t task = calls_made_[tag].task;
      if (task != kTest && !unfinished_.contains(task)) continue;
      if (workers_[node].hangs) {
        stuck[task] = node;
      } else {
        moving.insert(task);
      }
    }
  }
  if (stuck.empty() || !moving.empty()) last_progress_ms_ = steady_ms();
  if (steady_ms() - last_progress_ms_ > kHangPatienceMs)
    fail(Fault::kUnreachable, "the target hangs on {}, and no other node gets on with it; check the mount",
         client_.node_name(stuck.begin()->second));
  for (const auto& [task, node] : stuck) {
    if (task != kTest && !moving.contains(task)) waiting_.insert(task);
  }
}

// Each task has at most one rival, since the storage may be slow for all.
void NodeWork::race_slow_workers() {
  if (!waiting_.empty() || unfinished_.contains(kLoneWrite)) return;
  const int64_t limit_ms = straggling_ms(took_ms_);
  std::map<uint64_t, std::vector<MadeCall>> running;
  for (const Worker& worker : workers_) {
    for (const uint64_t tag : worker.running) running[calls_made_[tag].task].push_back(calls_made_[tag]);
  }
  for (const auto& [task, calls] : running) {
    if (unfinished_.contains(task) && calls.size() == 1 && steady_ms() - calls[0].start_ms > limit_ms)
      pass_on(task, workers_[calls[0].node].machine);
  }
}

bool NodeWork::has_other_machine(uint64_t task) const {
  return std::ranges::any_of(workers_, [&](const Worker& worker) {
    return may_work(worker) && worker.admission == Admission::kPassed && !worker.hangs &&
           worker.machine != shunned_.at(task);
  });
}

// False if no other machine can take it.
bool NodeWork::pass_on(uint64_t task, const std::string& machine) {
  shunned_[task] = machine;
  if (!has_other_machine(task)) return false;
  waiting_.insert(task);
  return true;
}

// Nodes take their own tasks first. Then the least busy take the others.
void NodeWork::hand_out(Calls& calls, const MakeRequest& make) {
  const int64_t now_ms = steady_ms();
  const auto is_admitted = [&](const Worker& worker) {
    return may_work(worker) && worker.admission == Admission::kPassed;
  };
  // What hangs may be another export's target, so such nodes are the last resort, for one task each.
  const bool all_hang = std::ranges::none_of(
      workers_, [&](const Worker& worker) { return is_admitted(worker) && !worker.hangs; });
  const auto has_room = [&](const Worker& worker, unsigned slots) {
    if (worker.hangs) slots = all_hang ? 1 : 0;
    return is_admitted(worker) && worker.rest_until_ms <= now_ms && worker.running.size() < slots;
  };
  const auto suits = [&](NodeId node, uint64_t task) {
    const auto found = shunned_.find(task);
    return found == shunned_.end() || found->second != workers_[node].machine || !has_other_machine(task);
  };
  const auto start = [&](NodeId node, uint64_t task) {
    if (task != kTest && (!suits(node, task) || waiting_.erase(task) == 0)) return;
    workers_[node].running.insert(calls_made_.size());
    calls.start(calls_made_.size(), node, task == kTest ? test_.request : make(task), {});
    calls_made_.push_back({node, task, now_ms});
  };
  for (NodeId node = 0; node < workers_.size(); ++node) {
    if (const Worker& worker = workers_[node]; worker.up && worker.admission == Admission::kUntested &&
                                               worker.running.empty() && worker.rest_until_ms <= now_ms)
      start(node, kTest);
    for (auto& own = workers_[node].own; !own.empty() && has_room(workers_[node], slots_); own.pop_back())
      start(node, own.back());
  }
  for (unsigned slots = 1; slots <= slots_; ++slots) {
    for (NodeId node = 0; node < workers_.size() && !waiting_.empty(); ++node) {
      if (!has_room(workers_[node], slots)) continue;
      const auto task = std::ranges::find_if(waiting_, std::bind_front(suits, node));
      if (task != waiting_.end()) start(node, *task);
    }
  }
  if (std::ranges::any_of(workers_, [](const Worker& worker) { return !worker.running.empty(); }))
    last_busy_ms_ = now_ms;
  if (now_ms - last_busy_ms_ > kPatienceMs)
    fail(Fault::kUnreachable, "no node is up; see `prefixsort cluster status`");
}

void NodeWork::note_error(Worker& worker, const Error& error) {
  if (error.fault() == Fault::kUnreachable) {
    worker.rest_until_ms = steady_ms() + kRestMs;
    return;
  }
  if (!faulty_machines_.insert(worker.machine).second) return;
  if (!their_error_ || their_error_->fault() == Fault::kDisk)
    their_error_ = error;
  else if (error.fault() != Fault::kDisk)
    throw Error(error);
  if (faulty_machines_.size() == kMostFaultyMachines) throw Error(*their_error_);
}

void NodeWork::take_back(uint64_t task, const std::string& reason) {
  if (!unfinished_.contains(task)) return;
  Failures& failures = failures_.try_emplace(task, Failures{0, steady_ms()}).first->second;
  if (++failures.count >= kLeastTries && steady_ms() - failures.first_ms > kPatienceMs)
    throw Error(Fault::kUnreachable, reason);
  waiting_.insert(task);
}

}  // namespace prefixsort
