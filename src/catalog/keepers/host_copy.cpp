#include "catalog/keepers/host_copy.h"

#include <unistd.h>

#include "base/clock.h"
#include "base/error.h"
#include "base/log.h"

namespace prefixsort {
namespace {

constexpr uint64_t kSlackBytes = uint64_t{1} << 20;
constexpr int64_t kRetryMs = 30'000;

Path draft_of(const Path& path) { return path.string() + ".draft"; }

}  // namespace

HostCopy::HostCopy(Path path, RecordLog::Wanted is_lasting)
    : path_(std::move(path)), is_lasting_(std::move(is_lasting)) {}

void HostCopy::follow(const RecordLog& log, const keeper::Entry* entry) try {
  if (path_.empty()) return;
  if (entry == nullptr) return rewrite(log);
  keeper::Entry lasting;
  *lasting.mutable_stamp() = entry->stamp();
  for (const keeper::Change& change : entry->changes())
    if (is_lasting_(change.key())) *lasting.add_changes() = change;
  if (!is_level_) {
    if (steady_ms() >= retry_ms_) rewrite(log);
  } else if (lasting.changes().empty()) {
    return;
  } else if (!copy_ || copy_->size_bytes() > (2 * rewritten_bytes_) + kSlackBytes) {
    rewrite(log);
  } else {
    copy_->append(lasting);
    copy_->sync();
  }
} catch (const std::exception& error) {
  is_level_ = false;
  std::error_code ignored;
  remove(draft_of(path_), ignored);
  if (std::exchange(retry_ms_, steady_ms() + kRetryMs) == 0)
    prefixsort::log("takedowns_not_noted", "a restore of all nodes may lack later takedowns: {}",
                    error.what());
}

void HostCopy::rewrite(const RecordLog& log) {
  copy_.reset();
  if (::access(path_.parent_path().c_str(), W_OK) != 0)
    fail(Fault::kDisk, "cannot write in {}: {}", path_.parent_path().string(), describe_errno(errno));
  bool has_any = false;
  log.records([&](std::string_view key) {
    has_any = has_any || is_lasting_(key);
    return false;
  });
  if (has_any) {
    RecordLog draft = RecordLog::create(draft_of(path_));
    log.copy_live_records(draft, [&](std::string_view key) { return key == kConfigKey || is_lasting_(key); });
    publish_file(draft_of(path_), path_);
    copy_ = RecordLog::open(path_);
    rewritten_bytes_ = copy_->size_bytes();
  } else if (exists(path_)) {
    remove(path_);
  }
  is_level_ = true;
  retry_ms_ = 0;
}

void HostCopy::open() try {
  if (!copy_ && !path_.empty() && exists(path_)) copy_ = RecordLog::open(path_);
} catch (const std::exception& error) {
  log("takedowns_not_read", "{}", error.what());
}

std::optional<Stamp> HostCopy::stamp_in(Founding founding) {
  open();
  if (!copy_ || parse_config(copy_->config()).founding() != founding) return std::nullopt;
  return copy_->stamp();
}

std::string HostCopy::read(uint64_t offset, size_t most_bytes) {
  open();
  return copy_ ? copy_->read(offset, most_bytes) : "";
}

}  // namespace prefixsort
