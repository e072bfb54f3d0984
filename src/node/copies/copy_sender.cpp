#include "node/copies/copy_sender.h"

#include "mirror/tight_copy.h"

namespace prefixsort {
namespace {

// Passes a key file to an upload as it is written, so that it touches neither this node's disk nor its page
// cache. With a `tail`, the bytes go there.
class UploadMedium : public Medium {
 public:
  UploadMedium(OutgoingFile& upload, std::optional<std::string>& tail) : upload_(upload), tail_(tail) {}

  const Path& path() const override { return path_; }
  uint64_t size() const override { return 0; }
  void read_at(uint64_t /*offset*/, char* /*out*/, size_t /*size*/) const override {
    invariant(false, "an upload is only written");
  }
  void append(std::string_view bytes) override {
    if (!tail_) return upload_.append(bytes);
    *tail_ += bytes;
  }

 private:
  OutgoingFile& upload_;
  std::optional<std::string>& tail_;
  Path path_ = "(upload)";
};

// Repacked pages leave out the keys that the target has: those of up to two nodes.
bool do_pages_save_more(NodeContext& node) {
  constexpr size_t kFewNodes = 7;
  return node.cluster.get()->nodes.size() <= kFewNodes && node.copy_pace.is_link_the_limit();
}

// As a job with `--optimize cpu` writes them, which asks for CPU to be spared before bytes.
bool is_hardly_packed(const KeyFile& segment) {
  if (segment.blocks() == 0) return true;
  std::string buffer;
  const Codec codec = stored_codec_of(parts_of(segment.view_block(segment.blocks() / 2, buffer)).packed_body);
  return codec == Codec::kNone || codec == Codec::kFast;
}

// Returns false, and has sent nothing, if a tight copy would not pay.
bool send_tight(const CopyOrder& order, OutgoingFile& upload) {
  constexpr double kMostShare = 0.8;  // or it is not worth its slower reads
  NodeContext& node = order.node;
  const pb::FileName& name = order.command.name();
  if (name.kind() != pb::KIND_SEGMENT || order.command.keep_form() || do_pages_save_more(node)) return false;
  const KeyFile segment(node.store.open(name));
  if (segment.is_tight() || is_hardly_packed(segment)) return false;
  const auto trained = node.copy_models.get(name);
  if (!trained || !trained->model || estimate_tight_share(segment, *trained->model) > kMostShare)
    return false;
  const TextModel& model = *trained->model;

  std::optional<std::string> tail;
  KeyFileWriter copy(std::make_unique<UploadMedium>(upload, tail), {});
  add_tightened(segment, model, copy, order.check);
  tail.emplace();
  copy.finish_tight(segment.keys(), model);

  // Every tight file holds its model, but a target needs each model sent only once.
  pb::OpenCopy request;
  request.set_tight(true);
  std::string_view rest = *tail;
  if (offer_copy(order, upload.id(), request, &model).accepted()) {
    const size_t start = rest.rfind(model.stored());
    upload.append(rest.substr(0, start));
    upload.append_repacked("model", model.stored().size(), [trained] { return trained->model->stored(); });
    rest.remove_prefix(start + model.stored().size());
  }
  upload.append(rest);
  return true;
}

}  // namespace

pb::Receipt send_copy(const CopyOrder& order) {
  NodeContext& node = order.node;
  const pb::FileName& name = order.command.name();
  OutgoingFile upload(node.network, order.command.target(), order.charge, order.check,
                      order.command.patience_ms());
  // The time to the first page goes on training, and says nothing of the link.
  upload.on_sent = [&, last_us = int64_t{0}](uint64_t bytes, int64_t waited_us) mutable {
    const int64_t now_us = steady_us();
    if (last_us != 0) node.copy_pace.note_sent(bytes, now_us - last_us, waited_us, now_us);
    last_us = now_us;
  };
  if (!send_tight(order, upload)) {
    CopyRepacker repacker(order);
    const bool goes_as_stored = name.kind() == pb::KIND_RECOVERY || node.store.info(name).tight();
    upload.append_file(node.store.open(name), goes_as_stored ? nullptr : &repacker);
  }
  return upload.seal(name);
}

pb::Receipt send_flattened(const CopyOrder& order) {
  const pb::FileName& name = order.command.name();
  const Segment segment = order.node.store.open_segment(name);
  OutgoingFile upload(order.node.network, order.command.target(), order.charge, order.check);
  std::optional<std::string> no_tail;
  flatten(segment, std::make_unique<UploadMedium>(upload, no_tail), order.check);
  pb::Receipt receipt = upload.seal(name);
  pb::SegmentMetadata& metadata = *receipt.mutable_info()->mutable_segment();
  metadata = order.node.store.info(name).segment();
  metadata.clear_parent();
  metadata.clear_parent_digest();
  return receipt;
}

}  // namespace prefixsort
