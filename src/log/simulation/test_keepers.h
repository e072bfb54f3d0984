#pragma once

#include <numeric>

#include "log/leader/ledger.h"
#include "log/simulation/test_world.h"

namespace prefixsort {

// The catalogue, reduced to what the log relies on: majorities, fences and writes that reach only some
// keepers. The first nodes are the keepers. Their own disks never fail, since the catalogue's tests cover
// that.
class ModelKeepers {
 public:
  struct State {
    Stamp stamp;
    std::shared_ptr<const RecordMap> records = std::make_shared<RecordMap>();
  };

  // `on_chosen` is told of each state at the moment when it can no longer be undone.
  ModelKeepers(LogWorld& world, size_t count, std::function<void(const RecordMap&)> on_chosen)
      : world_(world), keepers_(count), on_chosen_(std::move(on_chosen)) {}

  uint64_t latest_epoch() const { return latest_epoch_; }

  // Fences some majority that the node can call, and returns the newest state among them under a new epoch.
  std::optional<State> elect(NodeId node) {
    std::vector<Kept*> heard;
    const size_t first = world_.dice.below(keepers_.size());
    for (size_t step = 0; step < keepers_.size() && !is_majority(heard.size()); ++step)
      if (const NodeId keeper = (first + step) % keepers_.size(); world_.can_call(node, keeper))
        heard.push_back(&keepers_[keeper]);
    if (!is_majority(heard.size())) return std::nullopt;
    State state = std::ranges::max(heard, {}, [](const Kept* kept) { return kept->state.stamp; })->state;
    state.stamp = {++latest_epoch_, 0};
    for (Kept* kept : heard) *kept = {state, latest_epoch_};
    choose(state);
    return state;
  }

  void write(NodeId leader, State& state, const RecordMap& changes, std::function<void(bool)> done) {
    auto records = std::make_shared<RecordMap>(*state.records);
    for (const auto& [key, value] : changes)
      value.empty() ? void(records->erase(key)) : void((*records)[key] = value);
    state = {{state.stamp.epoch, state.stamp.sequence + 1}, records};
    const auto write = std::make_shared<Write>(leader, world_.process(leader).life, state, std::move(done));
    for (NodeId keeper = 0; keeper < keepers_.size(); ++keeper) offer(keeper, write);
    world_.process(leader).after(2 * LogWorld::kCallLimitUs, [write] { write->end(false); });
  }

  void ask(NodeId node, const std::function<void(NodeId, const std::string&)>& on_answer) {
    std::vector<NodeId> all(keepers_.size());
    std::iota(all.begin(), all.end(), 0);
    for (const NodeId keeper : all) {
      world_.send(node, keeper, [=, this] {
        const State& state = keepers_[keeper].state;
        keeper::Answer answer;
        answer.set_accepted(true);
        set_stamp(answer.mutable_stamp(), state.stamp);
        answer.set_config(majority_config(trusts_one_keeper ? std::vector{keeper} : all).SerializeAsString());
        if (state.records->contains(kLogHeadKey)) answer.set_log_head(state.records->at(kLogHeadKey));
        world_.send(keeper, node, [=] { on_answer(keeper, answer.SerializeAsString()); });
      });
    }
  }

  bool ignores_fences = false;
  bool trusts_one_keeper = false;

 private:
  struct Kept {
    State state;
    uint64_t promised = 0;
  };
  struct Write {
    NodeId leader = kNoNode;
    uint64_t life = 0;
    State state;
    std::function<void(bool)> done;
    std::set<NodeId> taken{};
    std::set<NodeId> answered{};
    void end(bool is_confirmed) {
      if (done) std::exchange(done, nullptr)(is_confirmed);
    }
  };

  bool is_majority(size_t count) const { return 2 * count > keepers_.size(); }

  void offer(NodeId keeper, const std::shared_ptr<Write>& write) {
    world_.send(write->leader, keeper, [=, this] {
      Kept& kept = keepers_[keeper];
      if (write->state.stamp.epoch < kept.promised && !ignores_fences) return;
      kept.promised = std::max(kept.promised, write->state.stamp.epoch);
      if (kept.state.stamp < write->state.stamp) kept.state = write->state;
      write->taken.insert(keeper);
      if (is_majority(write->taken.size())) choose(write->state);
      world_.send(keeper, write->leader, [=, this] {
        write->answered.insert(keeper);
        if (is_majority(write->answered.size()) && world_.process(write->leader).life == write->life)
          write->end(true);
      });
    });
    world_.process(write->leader).after(30'000, [=, this] {
      if (write->done && !write->answered.contains(keeper)) offer(keeper, write);
    });
  }

  void choose(const State& state) {
    if (state.stamp <= chosen_) return;
    chosen_ = state.stamp;
    on_chosen_(*state.records);
  }

  LogWorld& world_;
  std::vector<Kept> keepers_;
  std::function<void(const RecordMap&)> on_chosen_;
  uint64_t latest_epoch_ = 0;
  Stamp chosen_;
};

}  // namespace prefixsort
