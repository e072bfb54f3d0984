#pragma once

#include "export/export_draft.h"
#include "s3/client.h"

// Bytes wait in `scratch`, since a request may have to be sent again.
namespace prefixsort {

// The object appears when it is finished.
std::unique_ptr<Output> create_object_output(const S3Url& url, const Path& scratch, uint64_t most_bytes = 0);
// An upload in parts, which `take` gets when it is finished. It has none if nothing was written.
std::unique_ptr<Output> create_upload_output(const S3Url& url, const Path& scratch, uint64_t most_bytes,
                                             std::function<void(const S3Upload&)> take);
// Throws if the server has lost some of it, and then leaves none.
void complete_upload(const S3Upload& upload, const std::function<void()>& check = {});
void abandon(const S3Upload& upload);  // a failure is only logged
std::vector<S3Url> list_all(const S3Url& prefix);
// Of several that write the object, the first wins. It leaves empty objects whose keys start with `notes`.
void put_object_once(const S3Url& url, const std::string& bytes, const S3Url& notes);

}  // namespace prefixsort
