// Each loop gives other bits on some instruction set if it is contracted, reordered, or evaluated by the compiler.
#include <math.h>

void compute_in_c(int count, const double* inputs, double* outputs) {
  double sum = 0;
  for (int index = 0; index < count; ++index) {
    outputs[index] = exp(inputs[index]);
    outputs[count + index] = inputs[index] * inputs[index] + inputs[index] / 3;
    outputs[2 * count + index] = fmax(0.0, inputs[index]);
    sum += inputs[index] * 0.1;
  }
  for (int index = 0; index < 16; ++index) {
    outputs[3 * count + index] = sum * (index == 0) + log10f(1.1F + (float)index);
  }
}
