#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/byte_buffer.h"
#include "strings/entry.h"

namespace prefixsort {

// What a model learns from: stretches of a few hundred neighbouring entries, with the LCPs that they will
// have in blocks.
class KeySample {
 public:
  void add(const Entry& entry);
  // The same, with at most so many bytes after the LCP. Returns about how much it adds to a text of lines.
  size_t add_cut(const Entry& entry, size_t most_bytes) {
    const size_t before = bytes();
    add({entry.key.substr(0, entry.lcp + most_bytes), entry.lcp, entry.count});
    return bytes() - before + 2;
  }
  size_t bytes() const { return keys_.size(); }  // that it keeps; 32 to 64 for each byte of the model will do

 private:
  friend class KeyModel;

  struct Numbers {
    uint32_t dropped_bytes;  // from the key's start. Only keys with tails are kept whole
    uint32_t kept_bytes;
    uint32_t lcp;
    uint64_t count;
  };
  ByteBuffer keys_;
  std::vector<Numbers> numbers_;
};

// How much memory the models may take that nobody uses, beside the last two. A node sets it from its memory.
inline std::atomic<size_t> most_idle_model_bytes = 0;

// What a table's keys look like, learnt once from a sample, so that even small blocks pack well. Any model
// packs any keys. The empty one knows nothing: its stored form is empty and its id is 0.
// Immutable and thread-safe.
class KeyModel {
 public:
  // Returns the stored form, of at most `max_bytes`. It is empty if no model would help on such keys.
  static std::string train(const KeySample& sample, size_t max_bytes);

  // The model with this id if the process has it, or else what `read` returns, loaded. Throws kCorrupt if
  // that has another id.
  static std::shared_ptr<const KeyModel> cached(uint64_t id, const std::function<std::string()>& read);
  static std::shared_ptr<const KeyModel> cached(std::string_view stored);
  static std::shared_ptr<const KeyModel> find(uint64_t id);  // null if the process lacks it
  static const std::shared_ptr<const KeyModel>& none();      // the empty model

  // Loads the stored form. Throws kCorrupt.
  explicit KeyModel(std::string_view stored);
  ~KeyModel();

  const std::string& stored() const { return stored_; }
  uint64_t id() const { return id_; }
  bool empty() const { return stored_.empty(); }
  size_t memory_bytes() const;

  struct Codes;
  const Codes& codes() const { return *codes_; }

 private:
  std::string stored_;
  uint64_t id_;
  std::unique_ptr<Codes> codes_;
};

}  // namespace prefixsort
