#pragma once

#include "mirror/pager.h"
#include "node/context.h"

namespace prefixsort {

struct CopyOrder {
  NodeContext& node;
  const pb::CopyFile& command;
  Charge charge;
  std::function<void()> check;  // called often; may throw to stop
};

// Asks the target to take repacked pages, and sends it the model if there is one and it lacks it.
pb::CopyTerms offer_copy(const CopyOrder& order, uint64_t upload, const pb::OpenCopy& details,
                         const TextModel* model);

// Repacks one segment or chunk on its way to another node, as far as the node's pace allows. The target turns
// it back into the same bytes.
class CopyRepacker : public Repacker {
 public:
  explicit CopyRepacker(const CopyOrder& order) : order_(order) {}

  std::optional<CopyPage> page_at(uint64_t upload, uint64_t offset) override;
  void note_refusal() override { tries_left_ = 0; }

 private:
  void open(uint64_t upload);

  const CopyOrder& order_;
  NodeContext& node_ = order_.node;
  std::shared_ptr<const CopyModels::Trained> trained_;
  std::unique_ptr<Pager> pager_;
  bool has_turn_ = false;
  int tries_left_ = 8;  // pages that may still come out no shorter
};

}  // namespace prefixsort
