#include "sorter/line_writer.h"

#include <utility>

#include "base/error.h"

namespace prefixsort {

void Turns::wait_for(uint64_t number) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return abandoned_ || number_ == number; });
  if (abandoned_) fail(Fault::kCancelled, "another thread failed");
}

void Turns::pass_on() {
  const std::scoped_lock lock(mutex_);
  ++number_;
  changed_.notify_all();
}

void Turns::abandon() {
  const std::scoped_lock lock(mutex_);
  abandoned_ = true;
  changed_.notify_all();
}

void LineWriter::repeat(std::string_view key, uint64_t count) {
  for (; count > 0; --count) add(key);
}

OutputFile::Claim LineWriter::claim() {
  turns_.wait_for(number_);
  return output_.claim({buffer_.data(), std::exchange(filled_bytes_, 0)});
}

void LineWriter::flush() { output_.fill(claim()); }

void LineWriter::end_stretch() {
  const OutputFile::Claim last = claim();
  turns_.pass_on();
  output_.fill(last);
}

}  // namespace prefixsort
