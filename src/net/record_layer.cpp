#include "net/record_layer.h"

#include <openssl/ssl.h>

#include "base/error.h"

namespace prefixsort {
namespace {

thread_local std::string_view* current_input = nullptr;
thread_local std::string* current_output = nullptr;

int read_input(BIO* bio, char* out, size_t size, size_t* done) {
  BIO_clear_retry_flags(bio);
  *done = current_input->copy(out, size);
  current_input->remove_prefix(*done);
  if (*done == 0) BIO_set_retry_read(bio);
  return *done > 0 ? 1 : 0;
}

int write_output(BIO* /*bio*/, const char* bytes, size_t size, size_t* done) {
  current_output->append(bytes, *done = size);
  return 1;
}

void use_own_bio(SSL* ssl) {
  thread_local BIO* const bio = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "prefixsort");
    BIO_meth_set_read_ex(method, read_input);
    BIO_meth_set_write_ex(method, write_output);
    BIO_meth_set_ctrl(method,
                      [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    BIO* made = BIO_new(method);
    BIO_set_init(made, 1);
    return made;
  }();
  if (SSL_get_rbio(ssl) == bio) return;
  BIO_up_ref(bio);
  SSL_set_bio(ssl, bio, bio);
  SSL_set_mode(ssl, SSL_MODE_RELEASE_BUFFERS);
}

}  // namespace

bool fill_to(std::string& buffer, size_t size, std::string_view& input) {
  const std::string_view piece = input.substr(0, size - std::min(size, buffer.size()));
  buffer.append(piece);
  input.remove_prefix(piece.size());
  return buffer.size() >= size;
}

void RecordLayer::seal(std::string_view head, std::string_view rest, std::string& output) {
  use_own_bio(ssl_.get());
  current_output = &output;
  std::string first(head);
  fill_to(first, kRecordBytes, rest);
  for (const std::string_view text : {std::string_view(first), rest})
    invariant(text.empty() || SSL_write(ssl_.get(), text.data(), static_cast<int>(text.size())) > 0,
              "it seals");
}

std::string_view RecordLayer::open(std::string_view& input) {
  use_own_bio(ssl_.get());
  current_input = &input;
  thread_local std::string buffer(kRecordBytes, '\0');
  const int size = SSL_read(ssl_.get(), buffer.data(), kRecordBytes);
  if (size > 0) return {buffer.data(), static_cast<size_t>(size)};
  if (SSL_get_error(ssl_.get(), size) != SSL_ERROR_WANT_READ)
    fail(Fault::kCorrupt, "a record was damaged on the way");
  return {};
}

}  // namespace prefixsort
