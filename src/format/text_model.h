#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

namespace prefixsort {

// What packs a text in its model's place when CPU is short.
enum class Fallback {
  kChain,
  kZstd,
  kNone,  // the bytes that zstd would add cost about as much CPU to send as it would save
};

// What a job's keys look like, learnt once from a sample and shared by all nodes, so that even small
// blocks pack well. Immutable and thread-safe.
class TextModel {
 public:
  // `sample` is LF-ended pieces of keys, as they will be packed, about `block_bytes` at a time.
  // Returns the stored form, of at most `max_bytes`, or nothing if a model would not help on such text.
  // `with_chain` adds a chain code for Codec::kBalanced, if there is room and it beats zstd.
  static std::string train(std::string_view sample, size_t max_bytes, bool with_chain = false,
                           size_t block_bytes = 32 << 10);

  // Loads the stored form. Throws kCorrupt.
  explicit TextModel(std::string_view stored);
  ~TextModel();

  const std::string& stored() const { return stored_; }
  uint64_t id() const;  // the stored form's checksum
  Fallback fallback() const;
  uint64_t usual_thousandths() const;  // of its size, that text like the sample packs to

  struct Tables;
  const Tables& tables() const { return *tables_; }

 private:
  std::string stored_;
  std::unique_ptr<Tables> tables_;
};

}  // namespace prefixsort
