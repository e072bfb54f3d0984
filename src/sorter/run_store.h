#pragma once

#include <cstdint>
#include <memory>

#include "format/key_file.h"

namespace prefixsort {

struct Run {
  size_t number = 0;  // in its store
  uint64_t front_coded_bytes = 0;
  uint64_t distinct_bytes = 0;  // each distinct key once, with an LF
  size_t longest_key_bytes = 0;
};

// Where sorted runs are kept. Thread-safe.
class RunStore {
 public:
  explicit RunStore(KeyFileOptions options) : options_(options) {}
  virtual ~RunStore() = default;

  // Writes all that a cursor gives as a new run, and shows each entry to `observe`.
  template <typename Cursor, typename Observe>
  Run write(Cursor& keys, Observe observe) {
    Run run;
    KeyFileWriter writer(create(run.number), options_);
    while (keys.next()) {
      const Entry& entry = keys.entry();
      observe(entry);
      run.distinct_bytes += entry.key.size() + 1;
      run.longest_key_bytes = std::max(run.longest_key_bytes, entry.key.size());
      writer.add(entry);
    }
    writer.finish();
    run.front_coded_bytes = writer.front_coded_bytes();
    return run;
  }

  virtual std::unique_ptr<Medium> open(const Run& run) = 0;
  virtual void remove(const Run& run) = 0;
  // Says that the run's first `bytes` will not be read again.
  virtual void discard_start(const Run& /*run*/, uint64_t /*bytes*/) {}

  // The resident memory of one `write`, with its codec, and of one cursor over a run.
  uint64_t writer_memory_bytes(size_t longest_key_bytes) const {
    const uint64_t codec_bytes = options_.codec > Codec::kFast ? 1 << 20 : 0;
    return (640 << 10) + codec_bytes + (3 * options_.signpost_bytes) + (4 * options_.block_bytes) +
           (6 * longest_key_bytes);
  }
  uint64_t cursor_memory_bytes(size_t longest_key_bytes) const {
    return 4096 + (options_.block_bytes * 3 / 2) + (4 * longest_key_bytes);
  }

 private:
  virtual std::unique_ptr<Medium> create(size_t& number) = 0;

  KeyFileOptions options_;
};

}  // namespace prefixsort
