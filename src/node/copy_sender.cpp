#include "node/copy_sender.h"

#include "base/log.h"
#include "mirror/tight_copy.h"

namespace prefixsort {
namespace {

// Every tight file holds its model, but a target needs each model sent only once.
class ModelSaver : public PacedRepacker {
 public:
  ModelSaver(const CopyOrder& order, const KeyFile& file) : PacedRepacker(order), file_(file) {}

  std::optional<CopyPage> page_at(uint64_t upload, uint64_t offset) override {
    if (offset < model_.begin) return CopyPage{model_.begin};
    if (offset > model_.begin) return std::nullopt;
    pb::OpenCopy request;
    request.set_tight(true);
    if (!offer(upload, request, file_.model().get()).accepted()) return std::nullopt;
    return CopyPage{model_.end, "model"};
  }

 private:
  const KeyFile& file_;
  const Extent model_ = file_.model_extent();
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

// Returns whether it has written a tight copy to the draft.
bool tighten(const CopyOrder& order, const pb::FileInfo& info, const Draft& draft) {
  constexpr double kMostShare = 0.8;  // or it is not worth its slower reads
  NodeContext& node = order.node;
  if (info.name().kind() != pb::KIND_SEGMENT || info.tight() || do_pages_save_more(node)) return false;
  if (order.command.keep_form()) return false;
  const KeyFile segment(node.store.open(info.name()));
  if (is_hardly_packed(segment)) return false;
  const auto trained = node.copy_models.get(info.name());
  if (!trained || !trained->model) return false;
  // Copies that share one core would all be ready at once, and leave the link idle until then.
  std::unique_lock turn(node.tightening, std::defer_lock);
  if (node.limits.threads == 1) turn.lock();
  try {
    File out = File::create(draft.path());
    if (estimate_tight_share(segment, *trained->model) > kMostShare) return false;
    write_tight_copy(segment, *trained->model, std::move(out), order.check);
    return true;
  } catch (const Error& error) {
    // A node whose disk is full must still be able to give its files away.
    if (error.fault() != Fault::kDisk) throw;
    log("copy_not_tightened", "{}", error.what());
    return false;
  }
}

}  // namespace

pb::Receipt send_copy(const CopyOrder& order) {
  Store& store = order.node.store;
  const pb::FileName& name = order.command.name();
  const pb::FileInfo info = store.info(name);
  const Draft draft(store.draft_path());
  const bool is_tightened = tighten(order, info, draft);
  const auto open = [&] { return is_tightened ? File::open(draft.path()) : store.open(name); };
  const auto send = [&](Repacker&& repacker) {
    return send_file(order.node.network, open(), order.command.target(), name, order.charge, order.check,
                     nullptr, &repacker);
  };
  return is_tightened || info.tight() ? send(ModelSaver(order, KeyFile(open()))) : send(CopyRepacker(order));
}

}  // namespace prefixsort
