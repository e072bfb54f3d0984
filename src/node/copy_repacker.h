#pragma once

#include "mirror/pager.h"
#include "node/context.h"

namespace prefixsort {

// Repacks one segment or chunk on its way to another node, as far as the node's pace allows.
class CopyRepacker : public Repacker {
 public:
  CopyRepacker(NodeContext& node, const pb::CopyFile& command, Charge charge, std::function<void()> check)
      : node_(node), command_(command), charge_(charge), check_(std::move(check)) {}

  std::optional<CopyPage> page_at(uint64_t upload, uint64_t offset) override;
  void note_sent(uint64_t bytes, int64_t waited_us) override;
  void note_refusal() override { tries_left_ = 0; }

 private:
  void open(uint64_t upload);
  pb::CopyTerms offer(const pb::Request& request);

  NodeContext& node_;
  const pb::CopyFile& command_;
  Charge charge_;
  std::function<void()> check_;
  std::shared_ptr<const CopyModels::Trained> trained_;
  std::unique_ptr<Pager> pager_;
  bool has_turn_ = false;
  int tries_left_ = 8;  // pages that may still come out no shorter
  int64_t noted_us_ = steady_us();
};

}  // namespace prefixsort
