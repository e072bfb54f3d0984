#include "net/write_log.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <algorithm>

namespace prefixsort {

void WriteLog::add(Charge charge, uint64_t bytes) {
  if (writes_.empty() || writes_.back().charge.job != charge.job ||
      writes_.back().charge.tag() != charge.tag())
    writes_.push_back({charge});
  writes_.back().bytes += bytes;
}

void WriteLog::trim(Socket& socket) {
  if (writes_.size() < limit_) return;
  writes_ = unsent(socket);
  limit_ = std::max(kLeastLimit, 2 * writes_.size());
}

std::vector<WriteLog::Write> WriteLog::unsent(Socket& socket) const {
  int queued_bytes = 0;
  if (::ioctl(socket.native_handle(), SIOCOUTQNSD, &queued_bytes) != 0) return {};
  auto left = static_cast<uint64_t>(std::max(queued_bytes, 0));
  std::vector<Write> unsent;
  for (auto write = writes_.rbegin(); write != writes_.rend() && left > 0; ++write) {
    unsent.push_back({write->charge, std::min(left, write->bytes)});
    left -= unsent.back().bytes;
  }
  std::ranges::reverse(unsent);
  return unsent;
}

}  // namespace prefixsort
