#pragma once

#include "base/error.h"

namespace prefixsort {

// A refusal that has a status code of its own.
class HttpError : public Error {
 public:
  HttpError(unsigned status, const std::string& message) : Error(Fault::kUsage, message), status_(status) {}
  unsigned status() const { return status_; }

 private:
  unsigned status_;
};

// The client has closed the connection or stalled, so nothing more can be said to it.
class ClientGone : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace prefixsort
