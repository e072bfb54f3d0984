#pragma once

#include "format/key_file.h"

namespace prefixsort {

// A *parcel* is a key file that travels in a shorter form than it is stored in. A recovery file leaves out
// the order if its target has that. A delta that is too small to hold a model borrows the job's, which is not
// sent.

// Writes the file again, with this model and with the order that `order` has. Both ends use it.
void rewrite_key_file(const KeyFile& file, const KeyFile& order, std::shared_ptr<const KeyModel> model,
                      std::unique_ptr<Medium> out);

}  // namespace prefixsort
