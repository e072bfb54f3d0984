#include "node/owner/small_deltas.h"

#include "base/log.h"
#include "delta/bundle.h"
#include "exchange/recovery/parcel.h"
#include "exchange/recovery/recovery_file.h"
#include "format/record_file.h"
#include "node/copies/repairing.h"
#include "node/owner/compactor.h"
#include "protocol/calls.h"

namespace prefixsort {
namespace {

// Leaves out those whose parents are not here.
void store_bundled(NodeContext& node, uint64_t job, std::map<uint64_t, std::string> deltas, bool are_own) {
  constexpr uint64_t kFullBundleBytes = 256 << 10;  // its last member keeps all of it on the disk
  while (!deltas.empty()) {
    std::map<uint64_t, std::string> members;
    std::vector<pb::FileName> names;
    for (uint64_t bytes = 0; !deltas.empty() && bytes < kFullBundleBytes;) {
      auto& [attempt, delta] = *members.insert(deltas.extract(deltas.begin())).position;
      merge_with_small_layers(node.store, delta);
      bytes += delta.size();
      names.push_back(file_name(job, pb::KIND_SEGMENT, attempt));
    }
    const Draft bundle(node.store.draft_path());
    write_bundle(members, File::create(bundle.path()));
    if (are_own) node.accounts.save(job);  // so the counts of finished work outlive any crash
    node.store.publish_all(bundle.path(), names, {.reads_back = true});
  }
}

std::optional<pb::StoreDeltas::Delta> pack_parcel(std::string& delta,
                                                  const std::shared_ptr<const KeyModel>& model) {
  constexpr uint64_t kLeastKeys = 16;  // or most of the file is not keys
  const KeyFile stored(medium_in(delta));
  if (model->empty() || !stored.key_model()->empty() || stored.keys() < kLeastKeys) return std::nullopt;
  std::string packed;
  rewrite_key_file(stored, stored, model, medium_in(packed));
  const RecordFile::Slot slot = RecordFile(*medium_in(packed)).model_slot();
  pb::StoreDeltas::Delta parcel;
  parcel.set_data(packed.erase(slot.offset, slot.bytes));
  parcel.set_model_offset(slot.offset);
  return parcel;
}

std::string unpack_parcel(const pb::StoreDeltas::Delta& parcel, const KeyModel& model) {
  std::string packed = parcel.data();
  packed.insert(std::min(parcel.model_offset(), packed.size()), model.stored());
  const KeyFile file(medium_in(packed));
  std::string delta;
  rewrite_key_file(file, file, KeyModel::none(), medium_in(delta));
  return delta;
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
      if (as_parcels && one->parcel) {
        delta = *one->parcel;
        store.set_model_id(one->model->id());
      } else {
        delta.set_data(one->bytes);
      }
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
  if (delta.target) delta.parcel = pack_parcel(delta.bytes, delta.model);
  ticket.join(delta, delta.bytes.size(), [&](std::span<SmallDelta* const> group) {
    Shipments shipments(node, job, group);  // so that all disks sync at the same time
    std::map<uint64_t, std::string> deltas;
    for (const SmallDelta* one : group) deltas[one->task.id()] = one->bytes;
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
  std::map<uint64_t, std::string> deltas;
  for (const pb::StoreDeltas::Delta& delta : request.deltas())
    deltas[delta.attempt()] = delta.has_model_offset() ? unpack_parcel(delta, *model) : delta.data();
  store_bundled(node, job, std::move(deltas), false);
  for (const pb::StoreDeltas::Delta& delta : request.deltas()) {
    for (const pb::FileName& name : node.store.names(job, pb::KIND_SEGMENT, delta.attempt())) {
      *reply.add_receipts() = without_metadata(node.receipt(name));
      limit_layers(node, name);
    }
  }
  return reply;
}

}  // namespace prefixsort
