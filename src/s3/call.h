#pragma once

#include <memory>

#include "s3/request.h"

namespace prefixsort {

// One try of a request, and its response, on a connection that is kept for the next call if the response is
// read to its end. A broken or silent connection throws kUnreachable.
class S3Call {
 public:
  // Returns when the response's headers have come.
  explicit S3Call(const S3Request& request);
  ~S3Call();

  const std::string& region() const;  // that the request was made for
  unsigned status() const;
  std::string header(const char* name) const;  // empty if there is none
  // Returns 0 only at the end of the body.
  size_t read(char* out, size_t size);
  std::string read_all();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace prefixsort
