#pragma once

#include "http/http_connection.h"
#include "input/line_reader.h"

namespace prefixsort {

constexpr uint64_t kMaxUploadBytes = uint64_t{1} << 30;
constexpr uint64_t kMaxBodyWindowBytes = 8 << 20;  // of zstd

// A file in memory, since nothing would notice if a disk changed the text.
InputPieces open_text(std::string_view text, const char* name);

// Receives a request's body while `consume` reads it, on a thread of a job's priority. `size` is the body's
// size as far as it is known. If the body breaks off, the pieces throw instead of ending.
//
// `consume` starts only after a first MiB, so a short body that is refused has had no effect. If it ends
// early, the rest is received and dropped. Throws the body's error, or else what `consume` threw.
void stream_body(HttpConnection& connection, uint64_t max_bytes,
                 const std::function<void(InputPieces pieces, uint64_t size)>& consume);

}  // namespace prefixsort
