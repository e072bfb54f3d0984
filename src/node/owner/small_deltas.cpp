#include "node/owner/small_deltas.h"

#include "base/log.h"
#include "delta/bundle.h"
#include "node/copies/repairing.h"
#include "node/owner/compactor.h"
#include "protocol/calls.h"

namespace prefixsort {
namespace {

// Leaves out those whose parents are not here.
void store_bundled(NodeContext& node, uint64_t job, std::map<uint64_t, Member> deltas, bool are_own) {
  for (auto& [attempt, delta] : deltas) merge_with_small_layers(node.store, delta);
  while (!deltas.empty()) {
    const Draft bundle(node.store.draft_path());
    std::vector<pb::FileName> names;
    for (const uint64_t attempt : write_bundle(deltas, File::create(bundle.path())))
      names.push_back(file_name(job, pb::KIND_SEGMENT, attempt));
    if (are_own) node.accounts.save(job);  // so the counts of finished work outlive any crash
    node.store.publish_all(bundle.path(), names, {.reads_back = true});
  }
}

// The calls that take a group's deltas to their second holders. A failure is only logged, since the leader
// will see that a delta has one copy.
class Shipments {
 public:
  Shipments(NodeContext& node, uint64_t job, std::span<SmallDelta* const> group)
      : job_(job), calls_(node.network, [] {}) {
    Holding::before_wait(Rank::kSyncing);
    for (SmallDelta* one : group) {
      if (one->target) open_[(size_t{*one->target} * 2) + (one->is_repeated ? 1 : 0)].push_back(one);
    }
    for (const auto& [tag, deltas] : open_) start(tag, true);
  }

  void await() {
    constexpr int64_t kCheckGapMs = 50;
    while (!open_.empty()) {
      const std::optional<Calls::Finished> finished = calls_.next_within(kCheckGapMs);
      std::erase_if(open_, [&](const auto& call) {
        try {
          if (finished && finished->tag == call.first) return take(*finished);
          check_wanted(call.second, target_of(call.first));
          return false;
        } catch (const Error& error) {
          log("delta_not_sent", "{}", error.what());
          return true;
        }
      });
    }
  }

 private:
  static NodeId target_of(size_t tag) { return static_cast<NodeId>(tag / 2); }

  static void check_wanted(const std::vector<SmallDelta*>& deltas, NodeId target) {
    for (const SmallDelta* one : deltas) {
      try {
        return one->task.check(target);
      } catch (const Error&) {
        if (one == deltas.back()) throw;
      }
    }
  }

  void start(size_t tag, bool as_parcels) {
    pb::Request request;
    pb::StoreDeltas& store = *request.mutable_store_deltas();
    for (const SmallDelta* one : open_.at(tag)) {
      pb::StoreDeltas::Delta& delta = *store.add_deltas();
      Member member = one->member;
      if (!as_parcels) member.drop_model();
      if (!member.model->empty()) {
        delta.set_model_offset(member.model_offset);
        store.set_model_id(member.model->id());
      }
      delta.set_data(std::move(member.bytes));
      delta.set_attempt(one->task.id());
    }
    const bool is_repeated = open_.at(tag).front()->is_repeated || !as_parcels;
    calls_.start(tag, target_of(tag), request, {{job_, Counter::kReplication, false, is_repeated}});
  }

  // Returns false if the call has to be made again.
  bool take(const Calls::Finished& finished) {
    if (finished.reply.error) throw Error(*finished.reply.error);
    const auto reply = parse<pb::StoredDeltas>(finished.reply.body);
    if (reply.lacks_model()) {
      start(finished.tag, false);
      return false;
    }
    const std::vector<SmallDelta*>& deltas = open_.at(finished.tag);
    for (const pb::Receipt& receipt : reply.receipts()) {
      for (SmallDelta* one : deltas) {
        if (one->task.id() == receipt.info().name().id()) one->receipt = receipt;
      }
    }
    if (reply.receipts_size() < std::ssize(deltas)) fail_without_parent();
    return true;
  }

  uint64_t job_;
  Calls calls_;
  std::map<size_t, std::vector<SmallDelta*>> open_;  // by target, and whether the bytes are sent again
};

}  // namespace

void store_small_delta(NodeContext& node, uint64_t job, DeltaGroups::Ticket& ticket, SmallDelta& delta) {
  ticket.join(delta, delta.member.bytes.size(), [&](std::span<SmallDelta* const> group) {
    Shipments shipments(node, job, group);  // so that all disks sync at the same time
    std::map<uint64_t, Member> deltas;
    for (const SmallDelta* one : group) deltas[one->task.id()] = one->member;
    try {
      store_bundled(node, job, std::move(deltas), true);
    } catch (const Error&) {
      shipments.await();
      throw;
    }
    shipments.await();
    node.accounts.save(job, Counter::kReplication);  // if a thin link had not yet taken all
  });
}

pb::StoredDeltas receive_deltas(NodeContext& node, uint64_t job, const pb::StoreDeltas& request) {
  pb::StoredDeltas reply;
  const auto model = KeyModel::find(request.model_id());
  reply.set_lacks_model(!model);
  if (!model) return reply;
  std::map<uint64_t, Member> deltas;
  for (const pb::StoreDeltas::Delta& delta : request.deltas())
    deltas[delta.attempt()] = {delta.data(), delta.model_offset(),
                               delta.has_model_offset() ? model : KeyModel::none()};
  store_bundled(node, job, std::move(deltas), false);
  for (const pb::StoreDeltas::Delta& delta : request.deltas()) {
    for (const pb::FileName& name : node.store.names(job, pb::KIND_SEGMENT, delta.attempt())) {
      // It may have been merged with the layers below it, and the sender knows the rest.
      const pb::Receipt whole = node.receipt(name);
      pb::Receipt& receipt = *reply.add_receipts() = without_metadata(whole);
      if (whole.info().segment().has_parent())
        *receipt.mutable_info()->mutable_segment()->mutable_parent() = whole.info().segment().parent();
      limit_layers(node, name);
    }
  }
  return reply;
}

}  // namespace prefixsort
