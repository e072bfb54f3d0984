#include "log/log_reader.h"

#include <utility>

namespace prefixsort {
namespace {

constexpr int64_t kHedgeUs = 50'000;

}  // namespace

LogReader::LogReader(LogHost& host, wal::Read read, uint64_t turn) : host_(host), first_(turn) {
  invariant(!read.file().nodes().empty(), "a log file has a copy");
  *request_.mutable_read() = std::move(read);
}

void LogReader::read(LogPosition from, Done done) {
  invariant(!calls_ && from >= file().start() && from < file().end(),
            "one piece of the file is read at a time");
  request_.mutable_read()->set_from(from);
  done_ = std::move(done);
  asked_ = failed_ = 0;
  calls_.emplace(host_);
  ask_next();
}

void LogReader::ask_next() {
  const int copies = file().nodes_size();
  if (asked_ == copies) return;
  const auto copy = static_cast<int>((first_ % copies + asked_++) % copies);
  calls_->after(kHedgeUs, [this, asked = asked_] {
    if (asked == asked_) ask_next();
  });
  calls_->call(file().nodes(copy), request_, [=, this](wal::Reply reply) {
    if (has_failed(reply) && ++failed_ < copies) return ask_next();
    first_ = copy;
    calls_.reset();
    std::exchange(done_, nullptr)(std::move(reply));
  });
}

}  // namespace prefixsort
