#include "node/origin/write_back.h"

namespace prefixsort {

std::shared_future<void> WriteBack::start(const Path& path) {
  const auto task = std::make_shared<std::packaged_task<void()>>([file = File::open(path)]() mutable {
    // The result outlives the run, and must not keep it open.
    const File written = std::move(file);
    written.write_back();
  });
  std::shared_future<void> result = task->get_future();
  ++unfinished_;
  worker_.post([this, task] {
    (*task)();
    --unfinished_;
  });
  return result;
}

}  // namespace prefixsort
