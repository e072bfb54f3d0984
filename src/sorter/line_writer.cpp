#include "sorter/line_writer.h"

#include <utility>
#include <vector>

#include "base/error.h"
#include "sorter/crew.h"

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
  const size_t per_buffer = std::max<size_t>(flush_bytes_ / (key.size() + 1), 1);
  if (count >= 2 * per_buffer) {
    // One buffer of copies is written many times over.
    flush();
    for (size_t i = 0; i < per_buffer; ++i) add(key);
    const std::string_view copies(buffer_.data(), std::exchange(filled_bytes_, 0));
    while (count >= per_buffer) {
      std::vector<OutputFile::Claim> claims;
      for (; count >= per_buffer && claims.size() < 8 * threads_; count -= per_buffer)
        claims.push_back(output_.claim(copies));
      Crew().share(claims.size(), threads_, [&](size_t i) { output_.fill(claims[i]); });
    }
  }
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
