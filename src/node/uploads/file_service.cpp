#include "node/uploads/file_service.h"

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

// Passes a key file to an upload as it is written.
class UploadMedium : public Medium {
 public:
  explicit UploadMedium(OutgoingFile& upload) : upload_(upload) {}

  const Path& path() const override { return path_; }
  uint64_t size() const override { return 0; }
  void read_at(uint64_t /*offset*/, char* /*out*/, size_t /*size*/) const override {
    invariant(false, "an upload is only written");
  }
  void append(std::string_view bytes) override { upload_.append(bytes); }

 private:
  OutgoingFile& upload_;
  Path path_ = "(upload)";
};

// Sends a delta and all that it rests on as one whole file, and writes nothing to this node's disk.
pb::Receipt send_flattened(NodeContext& node, Charge charge, const pb::CopyFile& command,
                           const std::function<void()>& check) {
  const Segment segment = node.store.open_segment(command.name());
  OutgoingFile upload(node.network, command.target(), charge, check);
  flatten(segment, node.rewrite_models.choose(command.name().job(), segment),
          std::make_unique<UploadMedium>(upload), check);
  pb::Receipt receipt = upload.seal(command.name());
  pb::SegmentMetadata& metadata = *receipt.mutable_info()->mutable_segment() = segment.metadata();
  metadata.clear_parent();
  metadata.clear_parent_digest();
  return receipt;
}

pb::Receipt copy_file(NodeContext& node, Charge charge, const pb::CopyFile& command, const Task& task) {
  const pb::FileInfo info = node.store.info(command.name());
  // The leader knows nothing of a load's copies, so it never calls off one that waits for a paused node.
  std::optional<StallWatch> target;
  if (charge.counter == Counter::kLoad) target.emplace(node.network, std::vector{command.target()}, charge);
  const auto check = [&] {
    task.check(command.target());
    if (target) target->check();
  };
  OutgoingFile upload(node.network, command.target(), charge, check, command.patience_ms());
  File file = node.store.open(command.name());
  command.name().kind() == pb::KIND_CHUNK ? upload.append_file(file)
                                          : upload.append_key_file(std::move(file));
  pb::Receipt receipt = upload.seal(command.name());
  if (info.has_segment()) *receipt.mutable_info()->mutable_segment() = info.segment();
  if (info.has_covers()) *receipt.mutable_info()->mutable_covers() = info.covers();
  return receipt;
}

// A target that lacks the delta's parent gets that first, which also serves the version that the parent is
// of. If no version has it any more, the target gets the segment whole.
pb::Receipt copy_delta(NodeContext& node, Charge charge, const pb::CopyFile& command, const Task& task) {
  const auto check = [&] { task.check(command.target()); };
  try {
    return copy_file(node, charge, command, task);
  } catch (const Error& error) {
    if (error.fault() != Fault::kMissing) throw;
  }
  const std::vector<pb::FileInfo> layers = node.store.layers_of(command.name());
  const Charge whole{charge.job, Counter::kMirror};
  if (layers.size() == 1 || layers[1].name().kind() == pb::KIND_LAYER) {
    // Flattened here, the two copies are alike. But a last copy must also leave a disk that takes no writes.
    try {
      flatten_stored(node, command.name(), check);
    } catch (const Error& error) {
      if (error.fault() != Fault::kDisk) throw;
      return send_flattened(node, whole, command, check);
    }
    return copy_stored_file(node, whole, command, task);
  }
  pb::CopyFile parent = command;
  *parent.mutable_name() = layers[1].name();
  copy_stored_file(node, whole, parent, task);
  return copy_file(node, charge, command, task);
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
    check_written(std::move(file), request.name().kind());
    // With its model loaded, the next file of that table can come without.
    if (request.name().kind() != pb::KIND_CHUNK) KeyFile(File::open(draft.path())).key_model();
    node.store.publish(draft.path(), request.name());
  }
  pb::Receipt receipt = node.receipt(request.name());
  limit_layers(node, request.name());
  receipt.mutable_info()->clear_segment();
  receipt.mutable_info()->clear_covers();
  return receipt;
}

pb::Receipt copy_stored_file(NodeContext& node, Charge charge, const pb::CopyFile& command,
                             const Task& task) {
  if (command.has_digest()) {
    node.store.claim(command.name(), command.digest());
    node.store.check(command.name());
  }
  const auto copy = node.store.info(command.name()).segment().has_parent() ? copy_delta : copy_file;
  // The target checks what it gets, so the damage that it finds may be here.
  return node.store.check_on_failure(command.name(), [&] { return copy(node, charge, command, task); });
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
