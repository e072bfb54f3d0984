#include "node/uploads/file_service.h"

#include "exchange/recovery/recovery_file.h"
#include "load/stall_watch.h"
#include "node/copies/repairing.h"
#include "node/owner/compactor.h"
#include "protocol/send_file.h"

namespace prefixsort {
namespace {

constexpr std::string_view kUploadSuffix = ".upload";

Path upload_path(const NodeContext& node, uint64_t upload) {
  return node.store.draft_path(upload) += kUploadSuffix;
}

void write_page(NodeContext& node, const pb::WriteFile& request, std::string_view bytes) {
  const Path path = upload_path(node, request.upload());
  try {
    const File file = File::open_for_writing(path);
    file.write_at(request.offset(), bytes);
    // Only after the write, so that whichever thread ends last removes the file.
    if (node.abandoned_uploads.contains(request.upload())) fail(Fault::kCancelled, "the upload was given up");
  } catch (const Error&) {
    const Draft discarded(path);
    throw;
  }
}

pb::Receipt copy_file(NodeContext& node, Charge charge, const pb::CopyFile& command, const Task& task) {
  // The leader knows nothing of a load's copies, so it never calls off one that waits for a paused node.
  std::optional<StallWatch> target;
  if (charge.counter == Counter::kLoad) target.emplace(node.network, std::vector{command.target()}, charge);
  const auto check = [&] {
    task.check(command.target());
    if (target) target->check();
  };
  OutgoingFile upload(node.network, command.target(), charge, check, command.patience_ms());
  if (command.is_repair()) upload.yield_link();
  if (command.name().kind() == pb::KIND_CHUNK) {
    upload.append_file(node.store.open(command.name()));
    return upload.seal(command.name());
  }
  std::unique_ptr<Medium> stored = node.store.open_keys(command.name());
  upload.append_key_file(*stored);
  const pb::FileInfo info = read_metadata(KeyFile(std::move(stored)));  // of the form that was sent
  pb::Receipt receipt = upload.seal(command.name());
  if (info.has_segment()) *receipt.mutable_info()->mutable_segment() = info.segment();
  if (info.has_covers()) *receipt.mutable_info()->mutable_covers() = info.covers();
  return receipt;
}

bool has_layer(NodeContext& node, Charge charge, NodeId target, const FileKey& layer, const Task& task) {
  pb::Request request;
  *request.mutable_find_layer() = to_name(layer);
  Calls calls(node.network, [&] { task.check(target); });
  calls.start(0, target, request, {charge});
  const std::optional<Error> error = calls.next().reply.error;
  if (error && error->fault() != Fault::kMissing) throw Error(*error);
  return !error;
}

// The target first gets the layers that it lacks, from the bottom up. Those that are listed here also serve
// their own versions there. Either node may merge or drop layers meanwhile, so each step looks again.
pb::Receipt copy_delta(NodeContext& node, Charge charge, const pb::CopyFile& command, const Task& task) {
  constexpr int kMostSurprises = 3;
  std::set<FileKey> sent;
  std::set<FileKey> misfits;  // the target has other keys under these names
  std::set<FileKey> sound;    // the target has read these since the last surprise
  for (int surprises = 0;;) {
    const LayerStack stack = node.store.stack_of(to_key(command.name()));
    size_t held = stack.size() - 1;
    const auto serves = [&](const LayerFigures& layer, const LayerFigures& above) {
      // A delta of an old release may not know its parent's digest, and no version vouches for a layer.
      const bool is_in_doubt = misfits.contains(layer.key) || (above.is_old && !layer.is_listed);
      if (is_in_doubt && !sent.contains(layer.key)) return false;
      if (!sound.contains(layer.key) && has_layer(node, charge, command.target(), layer.key, task))
        sound.insert(layer.key);
      return sound.contains(layer.key);
    };
    while (held > 0 && !serves(stack[held - 1], stack[held])) --held;
    pb::CopyFile lower = command;
    *lower.mutable_name() =
        as_kind(to_name(stack[held].key), stack[held].is_listed ? pb::KIND_SEGMENT : pb::KIND_LAYER);
    try {
      if (held + 1 == stack.size()) return copy_file(node, charge, command, task);
      if (sent.contains(stack[held].key)) fail_without_parent();  // the target has dropped it again
      copy_file(node, {charge.job, Counter::kMirror}, lower, task);
      sent.insert(stack[held].key);
      sound.insert(stack[held].key);
    } catch (const Error& error) {
      if (error.fault() != Fault::kMissing || ++surprises == kMostSurprises) throw;
      sound.clear();
      if (held > 0) misfits.insert(stack[held - 1].key);
    }
  }
}

}  // namespace

pb::Written write_upload(NodeContext& node, const pb::WriteFile& request) {
  if (gives_up(request)) node.abandoned_uploads.add(request.upload());
  const auto model = KeyModel::find(request.model_id());
  if (model) write_page(node, request, model->empty() ? request.data() : model->stored());
  pb::Written written;
  written.set_lacks_model(!model);
  return written;
}

pb::Receipt seal_upload(NodeContext& node, const pb::SealFile& request) {
  const Draft draft(upload_path(node, request.upload()));
  File file = File::open(draft.path());
  if (file.size() != request.bytes()) fail(Fault::kCorrupt, "{} arrived cut short", draft.path().string());
  if (request.name().kind() == pb::KIND_SOURCE) fail(Fault::kUsage, "a source cannot be uploaded");
  if (request.is_parcel()) {
    store_parcel(node, KeyFile(std::move(file)), request.name());
  } else {
    node.store.publish(draft.path(), request.name(), {.reads_back = true});
    // With its model loaded, the next file of that table can come without.
    if (request.name().kind() != pb::KIND_CHUNK) KeyFile(std::move(file)).key_model();
  }
  pb::Receipt receipt = without_metadata(node.receipt(request.name()));
  limit_layers(node, request.name());
  return receipt;
}

pb::Receipt copy_stored_file(NodeContext& node, Charge charge, const pb::CopyFile& command,
                             const Task& task) {
  if (command.has_digest()) node.store.claim(command.name(), command.digest());
  // A mirror reads the file in any case, and a merge need not read one that has a check on record. The
  // reconciler counts on this check, and may delete other copies after it.
  if (command.has_digest() || charge.counter == Counter::kMirror) node.store.check(command.name());
  const auto copy = node.store.info(command.name()).segment().has_parent() ? copy_delta : copy_file;
  // The target checks what it gets, so the damage that it finds may be here.
  return node.store.check_on_failure(command.name(), [&] { return copy(node, charge, command, task); });
}

void vouch_for_layer(NodeContext& node, Charge charge, const pb::FileName& layer) {
  try {
    // A job has the files that it keeps checked before it commits. Nothing follows a repair or a move.
    node.store.check(as_kind(layer, pb::KIND_LAYER), charge.counter != Counter::kMirror);
  } catch (const Error& error) {
    if (error.fault() != Fault::kCorrupt) throw;
    throw Error(Fault::kMissing, error.what());
  }
}

void check_files(NodeContext& node, const pb::CheckFiles& request) {
  std::optional<Error> first_error;
  for (const pb::FileName& name : request.names()) {
    try {
      node.store.check(name, request.by_age());
    } catch (const Error& error) {
      first_error = first_error.value_or(error);
    }
  }
  if (first_error) throw Error(*first_error);
}

void claim_file(NodeContext& node, const pb::ClaimFile& claim) {
  if (claim.has_found_as()) return node.store.restore_name(claim.found_as(), claim.name(), claim.digest());
  node.store.claim(claim.name(), claim.digest());
}

void drop_upload(NodeContext& node, uint64_t upload) {
  node.abandoned_uploads.add(upload);
  const Draft discarded(upload_path(node, upload));
}

}  // namespace prefixsort
