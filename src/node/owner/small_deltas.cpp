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

using Sent = DeltaGroups::Sent;

// Leaves out those whose parents are not here.
void store_bundled(NodeContext& node, uint64_t job, std::map<uint64_t, std::string> deltas) {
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

void send_group(NodeContext& node, std::span<Sent* const> group, NodeId target, Charge charge,
                uint64_t model_id) {
  Holding::before_wait(Rank::kSyncing);
  Calls calls(node.network, [&] {
    for (const Sent* one : group) {
      try {
        return one->task.check(target);
      } catch (const Error&) {
        if (one == group.back()) throw;  // nobody waits for the call any more
      }
    }
  });
  const auto call = [&](bool as_parcels) {
    pb::Request request;
    pb::StoreDeltas& store = *request.mutable_store_deltas();
    for (const Sent* one : group) {
      pb::StoreDeltas::Delta& delta = *store.add_deltas();
      if (as_parcels && one->parcel) {
        delta = *one->parcel;
        store.set_model_id(model_id);
      } else {
        delta.set_data(one->delta);
      }
      delta.set_attempt(one->attempt);
    }
    calls.start(0, target, request, {charge});
    return parse<pb::StoredDeltas>(calls.next_success().reply.body);
  };
  pb::StoredDeltas reply = call(true);
  if (reply.lacks_model()) {
    charge.repeated = true;
    reply = call(false);
  }
  for (const pb::Receipt& receipt : reply.receipts()) {
    const auto one = std::ranges::find(group, receipt.info().name().id(), &Sent::attempt);
    if (one != group.end()) (*one)->receipt = receipt;
  }
}

}  // namespace

SmallDelta::SmallDelta(NodeContext& node, const pb::RunRange& command, Charge charge)
    : node_(node),
      command_(command),
      charge_(charge),
      sending_(node.delta_groups.sending, {charge.job, command.recovery_target(), charge.repeated}),
      storing_(node.delta_groups.storing, charge.job) {}

pb::Receipt SmallDelta::send(std::string& delta, const std::shared_ptr<const KeyModel>& model,
                             const Task& task) {
  Sent sent{command_.attempt(), delta, task, pack_parcel(delta, model)};
  sending_.join(sent, delta.size(), [&](std::span<Sent* const> group) {
    send_group(node_, group, command_.recovery_target(), charge_, model->id());
  });
  if (!sent.receipt) fail_without_parent();
  sent.receipt->mutable_info()->MergeFrom(read_metadata(KeyFile(medium_in(delta))));
  return *sent.receipt;
}

void SmallDelta::store(std::string delta) {
  sending_.give_up();
  std::pair item(command_.attempt(), std::move(delta));
  storing_.join(item, item.second.size(), [&](auto group) {
    std::map<uint64_t, std::string> deltas;
    for (auto* one : group) deltas.insert(std::move(*one));
    node_.accounts.save(charge_.job);  // so the counts of finished work outlive any crash
    store_bundled(node_, charge_.job, std::move(deltas));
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
  store_bundled(node, job, std::move(deltas));
  for (const pb::StoreDeltas::Delta& delta : request.deltas()) {
    for (const pb::FileName& name : node.store.names(job, pb::KIND_SEGMENT, delta.attempt())) {
      *reply.add_receipts() = without_metadata(node.receipt(name));
      limit_layers(node, name);
    }
  }
  return reply;
}

}  // namespace prefixsort
