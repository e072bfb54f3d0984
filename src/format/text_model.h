#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

namespace prefixsort {

// What a job's keys look like, learnt once from a sample and shared by all nodes, so that even small
// blocks pack well. Immutable and thread-safe.
class TextModel {
 public:
  // `sample` is LF-ended pieces of keys, as they will be packed, about `block_bytes` at a time.
  // Returns the stored form, of at most `max_bytes`, or nothing if a model would not help on such text.
  // `numbers` are those that go with the text in blocks.
  static std::string train(std::string_view sample, size_t max_bytes, std::string_view numbers = {},
                           size_t block_bytes = 32 << 10);

  // Loads the stored form. Throws kCorrupt.
  explicit TextModel(std::string_view stored);
  ~TextModel();

  uint64_t usual_thousandths() const;  // of its size, that text like the sample packs to

  struct Tables;
  const Tables& tables() const { return *tables_; }

 private:
  std::unique_ptr<Tables> tables_;
};

}  // namespace prefixsort
