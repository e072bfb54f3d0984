#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "http/answer_spool.h"
#include "http/client_socket.h"
#include "http/request_head.h"

namespace prefixsort {

struct ResponseHead {
  unsigned status = 200;
  std::string content_type = "application/json";
  std::map<std::string, std::string> fields;  // never a user's text
};

// HTTP/1.1 on one socket, for one thread. Every wait has a deadline, after which ClientGone is thrown.
class HttpConnection {
 public:
  HttpConnection(const File& socket, const TlsContext& tls);
  ~HttpConnection();

  // Throws HttpError if the request does not parse, or if it is unclear where its body ends.
  const RequestHead& read_head();
  const RequestHead& request() const;
  // By `steady_ms`, the request arrived no earlier. It may have lain in the kernel while this node was
  // paused.
  int64_t began_ms() const;
  // Until the next request, its body and a long response go on only while this holds.
  void go_on_while(std::function<bool()> is_allowed);
  // Calls this before any response to this request begins, which it may forbid by throwing.
  void before_response(std::function<void()> check);
  // The response to this request breaks off unless the client takes all of it in this time.
  void respond_within(int64_t limit_ms);
  // Throws HttpError unless the body is whole, and is what its headers say.
  void read_body(uint64_t max_bytes, const std::function<void(std::string_view)>& take);
  std::optional<uint64_t> stated_body_bytes() const;

  // A response to HEAD loses its body here. Either one whole response,
  void respond(const ResponseHead& head, std::string_view body);
  void respond(const ResponseHead& head, const AnswerSpool& body);
  // or a chunked one. Without `end_stream` it lacks its last chunk, which every client takes for an error.
  void start_stream(const ResponseHead& head);
  void write_chunk(std::string_view bytes);
  void end_stream();

  // The next response will say that it is the last.
  void end_after_response();
  // Call it repeatedly. In mid-response, or in a read by HTTP/1.0, one that has only stopped sending looks
  // the same.
  bool has_client_left();
  // The stricter test, before a response: unless the request has only just come, the client's machine must
  // show that the connection is still open. That may take seconds.
  bool is_client_there();
  bool has_responded() const;
  // Whether another request may follow. If not, call `close`.
  bool is_reusable() const;
  void close();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace prefixsort
