#pragma once

#include <memory>

#include "base/spool.h"

namespace prefixsort {

// A spool whose disk may hang at any time. Other threads make all of its calls to the disk, even to close the
// file, so that a request can go on without them.
class AnswerSpool {
 public:
  explicit AnswerSpool(Path folder) : spool_(std::make_shared<Spool>(std::move(folder))) {}
  AnswerSpool(const AnswerSpool&) = delete;
  AnswerSpool& operator=(const AnswerSpool&) = delete;
  ~AnswerSpool();

  uint64_t bytes() const { return spool_->bytes(); }
  // False if the disk fails, is full or is late. The spool must then not be used again.
  bool append(std::shared_ptr<const std::string> text);
  // As `Spool::read`, but throws kUnreachable if the disk hangs.
  void read(const std::function<void(std::string_view)>& take) const;

 private:
  std::shared_ptr<Spool> spool_;
  bool is_used_ = false;
};

}  // namespace prefixsort
