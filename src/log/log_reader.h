#pragma once

#include <optional>

#include "log/frames.h"
#include "log/log_host.h"

namespace prefixsort {

// Reads one log file a piece at a time, from whichever copy is whole there and answers. Destroy it to cancel.
class LogReader {
 public:
  // The reply has a piece, or else the error of the last copy to fail. The callback may destroy the reader.
  using Done = LogHost::Replied;

  // `read` names the file, the form and the spans. Readers with different `turn`s begin at different copies.
  LogReader(LogHost& host, wal::Read read, uint64_t turn);

  const wal::File& file() const { return request_.read().file(); }
  // One at a time. `from` is the start of a frame before the file's end.
  void read(LogPosition from, Done done);

 private:
  void ask_next();

  LogHost& host_;
  wal::Request request_;
  size_t first_;                   // the copy that answered last
  std::optional<LogCalls> calls_;  // for the piece that is being read
  Done done_;
  int asked_ = 0;
  int failed_ = 0;
};

}  // namespace prefixsort
