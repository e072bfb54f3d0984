#pragma once

#include <functional>
#include <memory_resource>
#include <utility>

namespace prefixsort {

// For what a parser keeps of a peer's bytes. Beast's own limit on an HTTP head counts only those that it has
// not yet parsed, and no trailers.
class CappedMemory final : public std::pmr::memory_resource {
 public:
  // `refuse` must throw.
  CappedMemory(size_t bytes, std::function<void()> refuse) : left_bytes_(bytes), refuse_(std::move(refuse)) {}

 private:
  void* do_allocate(size_t bytes, size_t alignment) override {
    if (bytes > left_bytes_) refuse_();
    left_bytes_ -= bytes;
    return std::pmr::new_delete_resource()->allocate(bytes, alignment);
  }
  void do_deallocate(void* memory, size_t bytes, size_t alignment) override {
    left_bytes_ += bytes;
    std::pmr::new_delete_resource()->deallocate(memory, bytes, alignment);
  }
  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

  size_t left_bytes_;
  std::function<void()> refuse_;
};

}  // namespace prefixsort
