! Uses the runtime library, and operations whose bits depend on the instruction set that they are compiled for.
subroutine compute_in_fortran(count, inputs, outputs) bind(c)
  use iso_c_binding
  use ieee_arithmetic, only: ieee_is_nan
  implicit none
  interface
    real(c_double) function add_one(value) bind(c)
      import c_double
      real(c_double), value :: value
    end function
  end interface
  integer(c_int), value :: count
  real(c_double), intent(in) :: inputs(count)
  real(c_double), intent(out) :: outputs(count, 4)
  real(c_double), allocatable :: matrix(:, :), positives(:)
  character(:), allocatable :: name
  complex(c_double) :: number
  integer :: side

  outputs(:, 1) = exp(inputs)
  outputs(:, 2) = max(inputs, -inputs) * merge(1, 0, inputs /= 0) + max(0d0, inputs)
  outputs(:, 3) = max(inputs, -inputs)
  side = int(sqrt(real(count)))
  matrix = reshape(inputs, [side, side])
  outputs(:side**2, 4) = reshape(matmul(matrix, transpose(cshift(matrix, 1, 2))), [side**2])
  positives = pack(inputs, inputs > 0)
  name = trim(adjustl(repeat(' ', side) // 'gauge'))
  number = cmplx(positives(1), positives(2), c_double)
  outputs(count, 4) = add_one(sum(positives**(side / 8) * sin(positives)) + norm2(positives) + len(name) + &
                              abs(exp(number) / number**side) + sum(spread(positives, 1, 2)) + erfc_scaled(inputs(3)) + &
                              sum(maxloc(matrix)) + sum(eoshift(positives, 1)) + merge(1, 0, ieee_is_nan(inputs(1))))
end subroutine

integer(c_int) function count_calls() bind(c)
  use iso_c_binding
  use fortran_state
  implicit none
  integer :: common_count
  common /counts/ common_count
  call_count = call_count + 1
  common_count = common_count + CALL_WEIGHT
  count_calls = call_count + common_count
end function

subroutine fail_in_fortran(failure) bind(c)
  use iso_c_binding
  implicit none
  integer(c_int), value :: failure
  real, allocatable, volatile :: values(:)

  allocate (values(3))
  select case (failure)
  case (1)
    stop 'negative depth'
  case (2)
    error stop 7
  case (3)
    allocate (values(failure))
  case (4)
    values(failure) = 1
  case (5)
    deallocate (values)
    allocate (values(2_8**(50 + failure)))
  end select
end subroutine
