#include "node/copies/copy_repacker.h"

#include "base/log.h"
#include "exchange/recovery/recovery_file.h"
#include "mirror/chunk_pager.h"
#include "mirror/segment_pager.h"
#include "protocol/calls.h"

namespace prefixsort {

pb::CopyTerms offer_copy(const CopyOrder& order, uint64_t upload, const pb::OpenCopy& details,
                         const TextModel* model) {
  pb::Request request;
  request.set_patience_ms(order.command.patience_ms());
  pb::OpenCopy& open = *request.mutable_open_copy() = details;
  open.set_upload(upload);
  *open.mutable_name() = order.command.name();
  if (model != nullptr) open.set_model_id(model->id());
  const auto ask = [&] {
    Calls calls(order.node.network, order.check);
    calls.start(0, order.command.target(), request, {order.charge});
    return parse<pb::CopyTerms>(calls.next_success().reply.body);
  };
  pb::CopyTerms terms = ask();
  if (terms.needs_model() && model != nullptr) {
    open.set_model(model->stored());
    terms = ask();
  }
  if (terms.accepted())
    log("copy_repacked", "for node {}{}", order.command.target(), open.tight() ? ", tight" : "");
  return terms;
}

std::optional<CopyPage> CopyRepacker::page_at(uint64_t upload, uint64_t offset) {
  // A turn is kept while stored bytes lead up to the next block.
  has_turn_ = tries_left_ > 0 && (has_turn_ || node_.copy_pace.take_turn());
  if (has_turn_ && !pager_) open(upload);
  if (!has_turn_ || !pager_) return std::nullopt;
  CopyPage stretch = pager_->page_at(offset);
  if (stretch.repacked.empty()) return stretch;
  has_turn_ = false;
  if (stretch.repacked.size() >= stretch.end - offset) {
    stretch.repacked.clear();
    --tries_left_;
  }
  return stretch;
}

void CopyRepacker::open(uint64_t upload) {
  const pb::FileName& name = order_.command.name();
  trained_ = node_.copy_models.get(name);
  if (!trained_) return;
  pb::OpenCopy request;
  *request.mutable_source_set() = node_.store.info(name).segment().source_set();
  const TextModel* const model = trained_->model.get();
  const pb::CopyTerms terms = offer_copy(order_, upload, request, model);
  if (!terms.accepted()) {
    tries_left_ = 0;
  } else if (name.kind() == pb::KIND_CHUNK) {
    pager_ = std::make_unique<ChunkPager>(node_.store.open(name), model);
  } else {
    pager_ = std::make_unique<SegmentPager>(
        node_.store.open(name), positions_of(to_ids(request.source_set()), to_ids(terms.known())), model);
  }
}

}  // namespace prefixsort
