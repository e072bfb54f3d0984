#pragma once

#include <memory>
#include <stdexcept>
#include <string_view>

#include "input/decoding/decoder.h"

namespace prefixsort {

// Unpacks DEFLATE streams (RFC 1951) of any length in constant memory. It accepts what zlib does, at
// about the speed of libdeflate, which needs a whole stream in memory. See journal/inflate.md.
class Inflater {
 public:
  struct Damage : std::runtime_error {
    using std::runtime_error::runtime_error;
  };

  explicit Inflater(PackedInput& input);
  ~Inflater();

  // Starts a stream where the input stands.
  void start();
  // The next bytes, valid until the next call. At the stream's end there are none, and the input stands
  // just after it. Throws Damage.
  std::string_view next();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace prefixsort
