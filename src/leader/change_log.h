#pragma once

#include <exception>

#include "leader/context.h"

namespace prefixsort {

// The name of the token that the request was made with.
std::string token_of(const pb::Request& request);

// Logs a client's request with the name of its token, if the catalogue changes while this exists and nothing
// throws. So neither a refusal nor a repeat leaves a line.
class LoggedChange {
 public:
  LoggedChange(LeaderContext& context, const pb::Request& request) : context_(context), request_(request) {}
  LoggedChange(const LoggedChange&) = delete;
  LoggedChange& operator=(const LoggedChange&) = delete;
  ~LoggedChange();

 private:
  LeaderContext& context_;
  const pb::Request& request_;
  uint64_t version_ = context_.records.version();
  int exceptions_ = std::uncaught_exceptions();
};

}  // namespace prefixsort
