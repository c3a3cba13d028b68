#include <cstddef>

#include "fuzz_targets.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  kinetra::test::KINETRA_FUZZ_TARGET({data, size});
  return 0;
}
